"""Whatever answers at an address of etcd need not be the store's etcd (K1205, K1172)."""

import contextlib
import http.server
import os
import socket
import threading

import pytest
from cluster import eventually
from membership.conftest import running_etcd
from msgspec import json

from kvpact.cli import main
from kvpact.cluster.etcd.client import Client, EtcdError, Transacted
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.store import Etcd
from kvpact.net.exposure import VARIABLE

WRITE = {"success": [{"request_put": {"key": "aw=="}}]}
OWN, OTHER, DOWN = 2**64 - 1, 2, None


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request = json.decode(self.rfile.read(int(self.headers["Content-Length"])))
        cluster_id = self.server.cluster_id
        self.server.written_to += [cluster_id] * bool(request and cluster_id)
        body = json.encode({"header": {"revision": "1", "cluster_id": str(cluster_id)}})
        self.send_response(200 if cluster_id else 502)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def members(ids, written_to):
    with contextlib.ExitStack() as stack:
        addresses = []
        for cluster_id in ids:
            server = stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            server.cluster_id, server.written_to = cluster_id, written_to
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            stack.callback(server.shutdown)
            addresses.append(f"127.0.0.1:{server.server_port}")
        yield parse_location(f"etcd://{','.join(addresses)}/s")


@pytest.mark.parametrize(
    ("ids", "has_store", "is_followed"),
    [
        ([OWN, OWN, OTHER], True, False),
        ([DOWN, DOWN, OTHER], False, False),
        ([OWN, OTHER, OTHER], False, False),
        ([DOWN, DOWN, OTHER], True, True),  # restored on one machine
        ([DOWN, OTHER, OTHER], False, True),  # built anew, and a new node came first
        ([OTHER], False, True),
    ],
)
def test_another_etcd_gets_no_write_unless_it_has_replaced_ours(ids, has_store, is_followed):
    with members(ids, written_to := []) as location:
        client = Client(location, OWN, lambda _: has_store)
        for _ in 2 * ids:
            with contextlib.suppress(EtcdError):
                client.call("kv/txn", WRITE, Transacted)
                client.move_on()
    assert (OTHER in written_to) == is_followed
    assert written_to or OWN not in ids


def test_a_name_counts_for_the_only_etcd_that_it_leads_to(monkeypatch, stalls):
    """K1380. So `localhost` does, of whose two addresses etcd listens on one."""
    look_up = socket.getaddrinfo

    def with_two_addresses(host, *more, **named):
        hosts = ["127.0.0.1", "127.0.0.2"] if host == "etcd.test" else [host]
        return [found for each in hosts for found in look_up(each, *more, **named)]

    monkeypatch.setattr(socket, "getaddrinfo", with_two_addresses)
    with members([OTHER], written_to := []) as location:
        port = location.endpoints[0].rpartition(":")[2]
        client = Client(parse_location(f"etcd://etcd.test:{port}/s"), OWN, lambda _: False)
        with stalls.watch() as call, contextlib.suppress(EtcdError):
            client.call("kv/txn", WRITE, Transacted)
    call.expect(written_to == [OTHER], written_to)


@pytest.mark.etcd
@pytest.mark.slow
def test_a_node_stays_out_of_a_namesake_at_a_members_address(store_alone, cluster, tmp_path):
    """Also after a restart, at which only the stranger answers."""
    (tmp_path / "other").mkdir()
    with running_etcd(1, tmp_path / "other") as (stranger,):
        url = f"etcd://{stranger.address}/{store_alone.name}"
        namesake, location = store_alone.node(url=url), parse_location(url)
        etcd = Etcd(Client(location), location.name)
        eventually(etcd.recent_map, 60)
        stranger.kill()
        both = store_alone.url.replace("//", f"//{stranger.address},")
        node = store_alone.node("--data-dir", tmp_path / "data", url=both)
        eventually((tmp_path / "data/kvpact.note-etcd").exists, 60)
        node.kill(), store_alone.members[0].kill(), stranger.start(), node.start()
        eventually(lambda: "another etcd has" in repr(node.stats()), 60)
        assert eventually(lambda: recent_nodes(etcd), 60) == [namesake.address]


@pytest.mark.etcd
@pytest.mark.slow
def test_a_ban_is_refused_if_the_addresses_lead_to_two_etcds(store_alone, stalls, tmp_path, capsys):
    (tmp_path / "other").mkdir()
    with running_etcd(1, tmp_path / "other") as (stranger,):
        both = store_alone.url.replace("//", f"//{stranger.address},")
        with stalls.watch() as call:  # a member that is silent for a second is passed over
            status = main(["retire", "g1", "--force", "--store", both])
    said = capsys.readouterr().err
    call.expect(status != 0 and "different etcds" in said, (status, said))


def recent_nodes(etcd):
    with contextlib.suppress(EtcdError):
        return etcd.snapshot().nodes


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can listen as another user")
def test_another_users_etcd_on_loopback_needs_a_password_or_the_operators_word(monkeypatch):
    monkeypatch.delenv(VARIABLE, raising=False)
    with socket.socket() as listener:
        os.fchown(listener.fileno(), 65534, 65534)
        listener.bind(("127.0.0.1", 0)), listener.listen()
        location = parse_location(f"etcd://127.0.0.1:{listener.getsockname()[1]}/s")
        with pytest.raises(EtcdError, match="another user"):
            Client(location).call("kv/txn", WRITE, Transacted)
        with listener.accept()[0] as link:
            assert not link.recv(1)
        for settings in {VARIABLE: "1"}, {"KVPACT_ETCD_USER": "a", "KVPACT_ETCD_PASSWORD": "b"}:
            with monkeypatch.context() as changed, pytest.raises(EtcdError, match="timed out"):
                for name, value in settings.items():
                    changed.setenv(name, value)
                Client(location).call("kv/txn", WRITE, Transacted)
