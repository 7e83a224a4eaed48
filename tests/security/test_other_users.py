"""With no secret, only the processes of one user can link."""

import ctypes
import json
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection

import pytest
from proxy import Proxy
from raw import RawLink
from routers.test_gateway import SOME, start_gateway

from kvpact.net.address import split_address
from kvpact.net.links import Refusal
from kvpact.net.proofs import Challenge, Hello, Proof, prove
from kvpact.net.query import node_stats
from kvpact.net.same_user import refuse_other_users

ASK_FOR_STATS = "import sys, kvpact.net.query as q; q.node_stats(sys.argv[1], None, 10)"

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


@pytest.fixture(autouse=True)
def no_secret(monkeypatch):
    monkeypatch.delenv("KVPACT_SECRET", raising=False)


@contextmanager
def as_another_user():
    """The sockets that this thread makes or accepts meanwhile are that user's."""
    libc = ctypes.CDLL(None)
    libc.setfsuid(65534)
    try:
        yield
    finally:
        libc.setfsuid(0)


def answer_as_a_stranger(listener):
    """The caller must hang up without asking anything."""
    with as_another_user():
        sock = listener.accept()[0]
    with RawLink(sock) as link:
        hello = link.receive(Hello)
        link.send(challenge := Challenge(bytes(16)))
        link.receive(Proof)
        link.send(prove([b""], "listener", hello, challenge, b""))
        with pytest.raises(ConnectionError):
            link.read(1)


def strangers_link(address):
    target = split_address(address)
    with as_another_user():
        sock = socket.socket()
    sock.connect(target)
    return RawLink(sock)


@needs_root
@pytest.mark.parametrize("purpose", ["store node", "rank"])
def test_a_listener_turns_another_user_away(cluster, purpose):
    node = cluster.node()
    address = cluster.replica(1).addresses[0] if purpose == "rank" else node.address
    with strangers_link(address) as link:
        refusal = link.shake_hands(purpose)
    assert isinstance(refusal, Refusal) and refusal.final
    assert "wrong user" in refusal.reason and "KVPACT_SECRET" in refusal.reason
    with RawLink(address) as link:
        assert isinstance(link.shake_hands(purpose), Proof)


@needs_root
def test_a_caller_asks_nothing_of_another_users_listener():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        call = threads.submit(node_stats, f"127.0.0.1:{listener.getsockname()[1]}", None, 10)
        answer_as_a_stranger(listener)
        assert "wrong user" in str(call.exception())


@needs_root
def test_users_who_share_a_secret_share_a_node(cluster):
    with strangers_link(cluster.node(env={"KVPACT_SECRET": "shared"}).address) as link:
        assert isinstance(link.shake_hands(secret=b"shared"), Proof)


@needs_root
def test_with_no_secret_nobody_links_where_all_users_look_alike():
    """A user namespace with no map shows its own user and every other as `nobody`."""
    command = ["unshare", "--user", sys.executable, "-c", ASK_FOR_STATS]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        command.append(f"127.0.0.1:{listener.getsockname()[1]}")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as caller:
            answer_as_a_stranger(listener)
            assert "cannot tell users apart" in caller.stderr.read()


def test_the_users_own_proxy_needs_no_alias(cluster):
    with Proxy(cluster.node().address) as proxy:
        assert node_stats(proxy.address).capacity_bytes


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_a_socket_that_its_owner_has_closed_is_nobodys(host):
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    with (
        socket.create_server((host, 0), family=family) as listener,
        socket.create_connection(listener.getsockname()[:2]) as near,
    ):
        with listener.accept()[0] as far:
            assert refuse_other_users(near) is None and refuse_other_users(far) is None
        refusal = refuse_other_users(near)
        assert refusal and not refusal.final


@needs_root
@pytest.mark.parametrize(("token", "status"), [("", 403), ("open sesame", 200)])
def test_a_gateway_answers_another_user_only_for_its_token(cluster, token, status):
    """K1173."""
    cluster.node()
    call = start_gateway(cluster, KVPACT_GATEWAY_TOKEN=token)
    query, headers = {"identity": SOME, "hashes": []}, {"Authorization": f"Bearer {token}"}
    with closing(HTTPConnection(call.address, timeout=60)) as connection:
        with as_another_user():
            connection.sock = socket.socket()
        connection.sock.connect(split_address(call.address))
        connection.request("POST", "/peek", json.dumps(query), headers)
        assert connection.getresponse().status == status
    assert call("/peek", query, **headers)[0] == 200
