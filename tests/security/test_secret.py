"""Who may connect, and what a link's first bytes give away."""

import argparse
import base64
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import NAMESPACE
from raw import RawLink, encode_frame

from kvpact import Executor, HostPool, ReplicaError
from kvpact.cli import store
from kvpact.net.links import Refusal
from kvpact.net.proofs import Challenge, Hello, Proof, prove
from kvpact.net.query import node_stats
from kvpact.protocol.queries import AskStats
from kvpact.protocol.version import PROTOCOL_VERSION

SECRET = "correct-horse-battery"


def test_a_node_listens_on_loopback_by_default():
    parser = argparse.ArgumentParser()
    store.add_parser(parser.add_subparsers())
    assert parser.parse_args(["store"]).listen.startswith("127.0.0.1:")


@pytest.mark.parametrize("address", ["0.0.0.0:0", "[::]:0"])
def test_any_other_address_needs_a_secret(cluster, monkeypatch, address):
    monkeypatch.delenv("KVPACT_SECRET", raising=False)
    command = [sys.executable, "-m", "kvpact", "store", "--listen", address]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 2 and "needs a secret" in done.stderr
    options = {"store": cluster.address(), "namespace": NAMESPACE, "generation": "g"}
    with pytest.raises(ValueError, match="needs a secret"):
        Executor(HostPool(1, 1), rank=0, ranks=[cluster.address()], listen=address, **options)


def test_a_wrong_secret_is_named_on_both_sides_and_never_logged(cluster, capfd, monkeypatch):
    monkeypatch.setenv("KVPACT_LOG", "DEBUG")
    node = cluster.node(env={"KVPACT_SECRET": SECRET})
    replica = cluster.replica(2, secret=SECRET)
    assert replica.run("offload", [b"a"], [0]).ok == (True,)
    for guess in ("", SECRET + "x"):
        with pytest.raises(ConnectionError, match="wrong secret"):
            node_stats(node.address, guess)
    with pytest.raises(ReplicaError, match="wrong secret"):
        cluster.replica(1, secret="guess")
    with RawLink(replica.addresses[0]) as link:
        assert "wrong secret" in link.shake_hands("rank", b"guess").reason
    replica.close()  # which waits for its log
    log = capfd.readouterr().err
    assert log.count("turned a caller away: wrong secret") == 2  # the node once, the rank once
    assert SECRET not in log


@pytest.mark.parametrize("purpose", ["store node", "rank"])
def test_a_listener_serves_nothing_without_a_fresh_proof(cluster, purpose):
    node = cluster.node(env={"KVPACT_SECRET": SECRET})
    address = cluster.replica(1, secret=SECRET).addresses[0] if purpose == "rank" else node.address
    hello = Hello(PROTOCOL_VERSION, purpose, bytes(16), address, address)
    with RawLink(address) as link:
        link.send(hello)
        link.send(proof := prove([SECRET.encode()], "caller", hello, link.receive(Challenge), b""))
        link.receive(Proof)
    with RawLink(address) as link:
        link.send(hello)
        link.receive(Challenge)
        link.send(proof)
        assert "wrong secret" in link.receive(Refusal).reason
    for first in (proof, AskStats(0)):
        with RawLink(address) as link, pytest.raises(ConnectionError):
            link.send(first)
            link.read(1)
    with RawLink(address) as link:
        refusal = link.shake_hands(purpose, SECRET.encode(), version=PROTOCOL_VERSION + 1)
        assert "wrong protocol version" in refusal.reason
    with RawLink(address) as link:
        assert f"a kvpact {purpose} listens there" in link.shake_hands("other").reason


def call_impostor(*replies):
    """What a caller sends to a listener that gives these replies, and the error that it gets."""
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        call = threads.submit(node_stats, f"127.0.0.1:{listener.getsockname()[1]}", SECRET, 10)
        with RawLink(listener.accept()[0]) as link:
            sent = [link.receive(Hello)]
            for reply in replies:
                link.sock.sendall(encode_frame(reply))
                if isinstance(reply, Challenge):
                    sent.append(link.receive(Proof))
            return sent, str(call.exception())


def test_a_caller_does_not_send_the_secret_and_wants_it_proved_back():
    sent, error = call_impostor(Challenge(bytes(16)), Proof([bytes(32)], b""))
    assert "wrong secret" in error
    secret, data = SECRET.encode(), b"".join(map(encode_frame, sent))
    assert not any(
        form in data for form in (secret, secret.hex().encode(), base64.b64encode(secret))
    )


def test_a_recorded_proof_does_not_pass_for_a_listener():
    hello, challenge = Hello(PROTOCOL_VERSION, "store node", bytes(16)), Challenge(bytes(16))
    recorded = prove([SECRET.encode()], "listener", hello, challenge, b"")
    assert "wrong secret" in call_impostor(recorded)[1]
    assert "wrong secret" in call_impostor(challenge, recorded)[1]


def test_a_strangers_refusal_stays_one_short_line():
    _, error = call_impostor(Refusal("no\n\x1b[2J" * 1000))
    assert error.isprintable() and len(error) < 1100


def test_a_caller_of_the_first_version_is_told_ours(cluster):
    with RawLink(cluster.node().address) as link:
        link.send(("Hello", 1, "store node", bytes(16)))
        assert f"it speaks {PROTOCOL_VERSION}, and you 1" in link.receive(Refusal).reason


def test_a_fleet_changes_its_secret_one_process_at_a_time(cluster, monkeypatch):
    old, new = SECRET, "a new secret"
    node = cluster.node(env={"KVPACT_SECRET": new, "KVPACT_OLD_SECRET": old})
    assert cluster.replica(2, secret=old).run("offload", [b"a"], [0]).ok == (True,)
    assert cluster.replica(2, secret=new).run("reload", [b"a"], [0]).ok == (True,)
    for guess in ("", "another"):
        with pytest.raises(ConnectionError, match="wrong secret"):
            node_stats(node.address, guess)
    before, after = (cluster.node(env={"KVPACT_SECRET": secret}) for secret in (old, new))
    with pytest.raises(ConnectionError, match="wrong secret"):
        node_stats(after.address, old)
    monkeypatch.setenv("KVPACT_OLD_SECRET", old)
    assert all(node_stats(each.address, new).capacity_bytes for each in (before, node, after))
