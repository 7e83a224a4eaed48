"""No replaced write is served when etcd answers reads from the past, as in its issue 20418."""

import contextlib
import http.server
import json
import threading
import time
import urllib.request

import pytest
from cluster import eventually
from membership.blocks import KEYS, hits, settled_hits, store_all

from kvpact import codes
from kvpact.identity import generation_id
from kvpact.membership.client import Client
from kvpact.membership.etcd import Etcd
from kvpact.membership.location import parse_location
from kvpact.membership.registry import LAST_RETIRED, RETIRED, Change
from kvpact.membership.timing import LEASE_OVER_S
from kvpact.wire.query import ask_nodes
from kvpact.wire.store_messages import NEEDS_LEASE, Lookup

pytestmark = [pytest.mark.etcd, pytest.mark.slow]


class StaleProxy(http.server.ThreadingHTTPServer):
    """Once frozen, it answers all that etcd does not put through its log as of that moment: reads,
    transactions that only read, and keepalives. Writes still take effect."""

    def __init__(self, store):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"etcd://127.0.0.1:{self.server_port}/{store.name}"
        self.revision, self.stale_reads = None, 0
        self._behind = store.members[0].address

    def freeze(self):
        self.revision = self._ask("kv/txn", {})["header"]["revision"]

    def thaw(self):
        self.revision = None

    def answer(self, path, request):
        """The lines of the reply."""
        revision, steps = self.revision, request.get("success", []) + request.get("failure", [])
        if revision and path == "lease/keepalive":
            yield b'{"result":{}}'
        elif revision and path == "kv/range":
            yield json.dumps(self._read(request, revision)).encode()
        elif revision and path == "kv/txn" and all("request_range" in step for step in steps):
            yield json.dumps(self._transact(request, revision)).encode()
        else:
            with self._post(path, request) as reply:
                yield from reply

    def _transact(self, request, revision):
        def holds(test):
            (pair,) = self._read({"key": test["key"]}, revision).get("kvs", [{}])
            return int(pair.get("mod_revision", 0)) == test["mod_revision"]

        succeeded = all(map(holds, request.get("compare", ())))
        steps = request.get("success" if succeeded else "failure", ())
        found = [{"response_range": self._read(step["request_range"], revision)} for step in steps]
        header = self._ask("kv/txn", {})["header"] | {"revision": revision}
        return {"header": header, "succeeded": succeeded, "responses": found}

    def _read(self, span, revision):
        reply = self._ask("kv/range", span | {"revision": revision})
        self.stale_reads += reply["header"]["revision"] != revision
        return reply | {"header": reply["header"] | {"revision": revision}}

    def _ask(self, path, request):
        with self._post(path, request) as reply:
            return json.load(reply)

    def _post(self, path, request):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return direct.open(f"http://{self._behind}/v3/{path}", json.dumps(request).encode(), 10)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with contextlib.suppress(OSError):
            self.send_response(200)
            self.end_headers()
            for line in self.server.answer(self.path.removeprefix("/v3/"), request):
                self.wfile.write(line)

    def log_message(self, *_):
        pass


@pytest.fixture
def proxy(store):
    with StaleProxy(store) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def test_an_evicted_node_that_still_reads_the_old_map_serves_no_replaced_write(store, proxy):
    old_owner, stale, current = store.split(proxy.url)
    store_all(current, "old")
    assert 64 < hits(stale, "old") < 192

    proxy.freeze()
    eventually(lambda: old_owner.address not in store.map.nodes, 30)
    store_all(current, "new")
    assert old_owner.address in stale.ranks[0].stats().nodes and proxy.stale_reads
    assert hits(stale, "new") == 0
    proxy.thaw()
    store.admin.wait_even(2, 60)
    assert settled_hits(current, "new") == len(KEYS)


def test_an_old_map_from_etcd_gets_nothing_of_a_moved_range_and_is_put_right(store, proxy):
    (giver,) = store.nodes(1)
    current = store.replica()
    store_all(current, "old")
    proxy.freeze()
    store.node()
    store.admin.wait_even(2, 30)
    store_all(current, "new")
    places, now = range(0, len(store.map.owners), 16), store.map
    ids = b"".join(place.to_bytes(16, "little") for place in places)
    (answer,) = ask_nodes([giver.address], Lookup(1, NEEDS_LEASE, ids, False))
    kept = [now.nodes[now.owners[place]] == giver.address for place in places]
    assert [code == codes.ABSENT for code in answer.codes] == kept and not all(kept)

    stale = store.replica(store=proxy.url)
    eventually(lambda: hits(stale, "new") == len(KEYS))
    assert proxy.stale_reads


def test_a_node_that_reads_the_past_misses_no_retirement_and_suspects_no_restore(store, proxy):
    """Nobody tells the node of the retirement, and its reads go back to before the first map."""
    proxy.freeze()
    empty, proxy.revision = proxy.revision, None
    store.node(url=proxy.url)
    retired, kept = store.replica(), store.replica(generation="g2")
    store_all(retired, "a")
    store_all(kept, "b")
    before = store.map

    proxy.freeze()
    etcd = Etcd(Client(parse_location(store.url)), store.name, time.monotonic)
    assert etcd.commit(Change(put={RETIRED + generation_id("g1").hex(): b"", LAST_RETIRED: b""}))
    time.sleep(LEASE_OVER_S)
    assert hits(retired, "a") == 0 and proxy.stale_reads

    proxy.revision, proxy.stale_reads = empty, 0
    eventually(lambda: proxy.stale_reads > 50)
    proxy.thaw()
    assert settled_hits(kept, "b") == len(KEYS) and hits(retired, "a") == 0
    assert store.map == before
