"""etcd's authentication: when a client logs in, and when it gives a token up."""

import http.server
import json
import threading
import time

import pytest
from cluster import eventually
from membership.blocks import real, stop, store_all

from kvpact.cluster.etcd import client
from kvpact.cluster.etcd.client import Client, EtcdError, Transacted
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.rank.follower import Follower
from kvpact.cluster.timing import ELECTION_S
from kvpact.net.address import resolve_secret
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from simulation.membership.stories import SILENT_FAILOVER_S

WRITE = {"success": [{"request_delete_range": {"key": b"nothing"}}]}


class Member(http.server.ThreadingHTTPServer):
    """Wants a token. `fates` says what it does with one: an error's text, or None to hold it."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.logins, self.fates, self.swamped, self.login_s = 0, {}, False, 0
        self.calls = self.call_s = 0
        self.location = parse_location(f"etcd://127.0.0.1:{self.server_port}/s")

    def handle_error(self, *_):
        """Callers give up."""


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        member, token = self.server, self.headers["Authorization"]
        self.rfile.read(int(self.headers["Content-Length"]))
        member.calls += 1
        time.sleep(member.call_s)
        fate = member.fates.get(token, "") if token else "etcdserver: user name is empty"
        status, body = (400, {"message": fate}) if fate else (200, {"header": {"revision": 1}})
        if self.path.endswith("authenticate"):
            member.logins += 1
            status, body, fate = 200, {"token": f"token-{member.logins}"}, ""
            time.sleep(member.login_s)
        if member.swamped or fate is None:
            time.sleep(2)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def user(monkeypatch):
    monkeypatch.setenv("KVPACT_ETCD_USER", "root")
    monkeypatch.setenv("KVPACT_ETCD_PASSWORD", "sesame")


@pytest.fixture
def member(user):
    with Member() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def works(caller, tries=1):
    for _ in range(tries):
        try:
            return caller.call("kv/txn", WRITE, Transacted)
        except EtcdError:
            continue
    return None


@pytest.mark.parametrize(
    "text",
    [
        "etcdserver: invalid auth token",
        "etcdserver: revision of auth store is old",
        "auth: revision in header is old",
    ],
)
def test_a_token_that_etcd_turns_down_is_replaced_at_once(member, text):
    assert works(caller := Client(member.location))
    member.fates["token-1"] = text
    assert works(caller) and member.logins == 2


@pytest.mark.slow
def test_a_token_that_a_restored_etcd_never_judges_is_replaced(member):
    assert works(caller := Client(member.location))
    member.fates["token-1"] = None
    assert works(caller, tries=3) and member.logins == 2


@pytest.mark.slow
def test_a_swamped_member_is_sent_no_login_and_costs_no_token(member):
    assert works(old := Client(member.location))
    member.swamped, new = True, Client(member.location)
    assert not works(old, tries=3) and not works(new, tries=2)
    member.swamped = False
    assert works(old) and member.logins == 1
    assert works(new)


@pytest.mark.slow
def test_a_login_that_took_too_long_is_given_more_time(member, monkeypatch):
    monkeypatch.setattr(client, "ELECTION_S", 0.5)
    member.login_s = 0.7
    assert works(Client(member.location), tries=4)


def turn_on_authentication(root):
    root.call("auth/user/add", {"name": "root", "password": "sesame"}, dict)
    root.call("auth/role/add", {"name": "root"}, dict)
    root.call("auth/user/grant", {"user": "root", "role": "root"}, dict)
    root.call("auth/enable", {}, dict)


@pytest.mark.etcd
@pytest.mark.slow
def test_a_client_with_a_login_works_while_authentication_comes_and_goes(store_alone, user):
    location = parse_location(store_alone.url)
    caller, root = Client(location), Client(location)
    assert works(caller, tries=2)
    turn_on_authentication(root)
    assert works(caller, tries=2)
    root.call("auth/disable", {}, dict)
    assert works(caller, tries=2)


@pytest.mark.etcd
@pytest.mark.slow
def test_a_frozen_member_costs_a_new_client_no_more_than_a_call(store_on_three, request):
    location = parse_location(store_on_three.url)
    turn_on_authentication(Client(location))
    request.getfixturevalue("user")
    store_on_three.members[0].pause()
    caller = Client(location)
    eventually(lambda: works(caller), 30)  # it may have been the leader
    for _ in range(12):
        began_s = time.monotonic()
        assert works(Client(location), tries=4)
        assert time.monotonic() - began_s < ELECTION_S


@real
@pytest.mark.parametrize("first", [True, False], ids=["authentication", "password"])
def test_a_login_that_changes_before_the_nodes_have_it_costs_no_block(
    store_alone, tmp_path, user, first
):
    store, root = store_alone, Client(parse_location(store_alone.url))
    old = {"KVPACT_ETCD_USER": "", "KVPACT_ETCD_PASSWORD": ""} if first else {}
    nodes = [
        store.cluster.node("64MiB", "--join", store.url, "--data-dir", tmp_path / name, env=old)
        for name in "ab"
    ]
    store.admin.wait_even(2, 30)
    blocks, before = store_all(replica := store.replica()), store.map
    turn_on_authentication(root)
    password = "sesame" if first else "another"
    if not first:
        root.call("auth/user/changepw", {"name": "root", "password": password}, dict)
    for node, wait_s in zip(nodes, (ELECTION_S + 1, SILENT_FAILOVER_S), strict=True):
        time.sleep(wait_s)
        stop(node)
        node.env |= {"KVPACT_ETCD_USER": "root", "KVPACT_ETCD_PASSWORD": password}
        node.start()
    assert blocks.is_whole(replica, 30)
    assert replica.ranks[0].stats().nodes.keys() == set(before.nodes)


@real
def test_ranks_that_start_together_on_one_machine_share_one_login(store_alone, user, monkeypatch):
    store_alone.nodes(1)
    turn_on_authentication(Client(location := parse_location(store_alone.url)))
    logins, log_in, loop = [], Client._log_in, Loop()
    monkeypatch.setattr(Client, "_log_in", lambda me: [logins.append(me), log_in(me)])
    network = TcpNetwork(loop, Pump(loop, 1), resolve_secret(None))
    followers = [Follower(location, network, lambda: None) for _ in range(8)]

    def all_have_the_map():
        for follower in followers:
            follower.tick()
        loop.flush()
        loop.run_once(0.01)
        return all(follower.nodes for follower in followers)

    eventually(all_have_the_map, 30)
    assert len(logins) == 1


def test_a_client_leaves_a_member_that_is_slow_but_in_time(user, monkeypatch):
    monkeypatch.setattr(client, "SLOW_CALL_S", 0.05)
    monkeypatch.setattr(client.random, "shuffle", lambda _: None)
    with Member() as slow, Member() as well:
        for server in slow, well:
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        slow.call_s, ports = 0.1, (slow.server_port, well.server_port)
        caller = Client(parse_location("etcd://127.0.0.1:{},127.0.0.1:{}/s".format(*ports)))
        for _ in range(4):
            works(caller)
        for server in slow, well:
            server.shutdown()
    assert well.calls
