"""A node behind a name or a proxy keeps its plain keys when nothing has happened to its address."""

import socket
import subprocess
import sys
import threading
from types import SimpleNamespace

import pytest
from cluster import eventually
from raw import RawClient, RawLink, block_id

from kvpact import codes
from kvpact.store.directory import DataDirectory
from kvpact.store.terms import SavedTerm, Terms
from kvpact.store.witness import witness_path
from kvpact.wire import names
from kvpact.wire.links import Refusal
from kvpact.wire.loop import Loop
from kvpact.wire.proofs import Proof
from kvpact.wire.store_messages import (
    PLACED_IN_LIST,
    WHO_ANSWERS,
    ExecutorGreeting,
    Lookup,
    Ping,
    Serial,
)


def test_a_node_at_its_limit_of_links_still_says_who_answers(cluster):
    node = cluster.add_node("1MiB")
    node.command[:0] = ["sh", "-c", 'ulimit -n 56 && exec "$@"', "sh"]
    node.start()
    for _ in range(10):
        cluster.enter_context(RawClient(node.address)).ask(Ping(1))
    with RawLink(node.address) as newcomer:
        assert isinstance(newcomer.shake_hands(), Refusal)
    for _ in range(100):
        with RawLink(node.address) as check:
            assert isinstance(check.shake_hands(greeting=WHO_ANSWERS), Proof)


def test_saving_a_term_needs_no_space(tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        DataDirectory(tmp_path, 4096, listener) as directory,
    ):
        witness_path(listener).unlink()
        before = sum(path.stat().st_blocks for path in tmp_path.iterdir())
        directory.save_terms({f"{'n' * 250}:{n}": SavedTerm(bytes(16), 1.5) for n in range(16)})
        assert sum(path.stat().st_blocks for path in tmp_path.iterdir()) == before


@pytest.mark.parametrize("lost", [1, 3])
def test_lost_queries_hold_no_later_look_up_back_and_their_answers_are_ignored(monkeypatch, lost):
    asked, late, answers, loop = [], threading.Event(), [], Loop()

    def look_up(host, flags=0):
        if flags:
            return "no number"
        asked.append(host)
        if len(asked) > lost:
            return ["found"]
        late.wait()
        return "timed out"

    def run_for(seconds):
        end_s = loop.now + seconds
        while loop.now < end_s:
            resolver.look_up("node", answers.append)
            loop.run_once(0.01)

    monkeypatch.setattr(names, "_look_up", look_up)
    monkeypatch.setattr(names, "ASK_AGAIN_S", 0.05, raising=False)
    resolver = names.Names(loop)
    try:
        eventually(lambda: run_for(0.05) or answers, timeout_s=3)
    finally:
        late.set()
    run_for(0.2)
    loop.close()
    assert all(answer == ["found"] for answer in answers)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "LocalHost"])
@pytest.mark.parametrize("flags", [(), ("--fixed-address",)])
def test_another_machines_localhost_gets_plain_keys_only_on_the_operators_word(
    cluster, host, flags
):
    node = cluster.node("1MiB", *flags)
    address = node.address.replace("127.0.0.1", host)
    greeting = ExecutorGreeting(Serial(bytes(16), 1), address=address, network="another")
    with RawClient(node.address, greeting=greeting.encode()) as client:
        client.put(block_id("a"), b"plain")
        assert client.last.codes == bytes([codes.STORED if flags else codes.NODE_UNHEALTHY])
        assert client.ask(Lookup(1, PLACED_IN_LIST, block_id("b"), False)).codes[0] == codes.ABSENT


def test_an_address_that_is_added_twice_never_gets_earlier_names_back(own_network):
    script = """if True:
        import socket, subprocess, time
        from kvpact.store.own_addresses import OwnAddresses
        listener = socket.create_server(("0.0.0.0", 7400))
        own, salts = OwnAddresses(listener, ()), []
        for verb, bits in [("add", 24), ("add", 23), ("del", 23), ("add", 23), ("del", 24)]:
            subprocess.run(f"ip address {verb} 10.9.0.1/{bits} dev lo", shell=True, check=True)
            time.sleep(0.05)
            salts.append(own.salt("10.9.0.1:7400"))
        assert salts[:4] == [salts[0]] * 4 and salts[4] not in (None, salts[0]), salts
    """
    subprocess.run(["unshare", "-rn", sys.executable, "-c", script], check=True)


def test_an_address_with_a_term_keeps_its_names_while_it_is_the_nodes_own():
    own = {}
    network = SimpleNamespace(clock=lambda: 0.0, rng=None)
    keeper = SimpleNamespace(terms={"nat:1": SavedTerm(b"t" * 16, 1.0)})
    terms = Terms(network, b"", own.get, keeper)
    before = terms.names("nat:1", [block_id("a")])
    own["nat:1"] = b"s" * 16
    assert terms.names("nat:1", [block_id("a")]) == before != [block_id("a")]
