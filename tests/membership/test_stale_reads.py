"""No block is lost or revived when etcd answers reads from the past, as in its issue 20418."""

import contextlib
import http.server
import json
import threading
import urllib.request

import pytest
from cluster import eventually
from membership.blocks import COUNT, store_all

from kvpact.cluster.etcd.log import EtcdLog
from kvpact.keys.identity import generation_id
from kvpact.protocol.revocations import retirement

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


def test_a_node_that_reads_the_past_still_follows_the_map(store, proxy):
    store.node(url=proxy.url)
    blocks = store_all(replica := store.replica())
    proxy.freeze()
    newcomer = store.node()
    eventually(lambda: len(store.map.members) == 2 and newcomer.stats().blocks > 64, 30)
    assert blocks.is_whole(replica) and proxy.stale_reads
    proxy.thaw()
    store.admin.wait_even(2, 60)
    assert blocks.hits(replica) == COUNT


def test_a_rank_that_gets_an_old_map_from_etcd_is_put_right(store, proxy):
    store.nodes(1)
    blocks = store_all(store.replica())
    proxy.freeze()
    store.node()
    store.admin.wait_even(2, 30)
    assert blocks.is_whole(store.replica(store=proxy.url)) and proxy.stale_reads


def test_a_node_that_reads_the_past_misses_no_retirement_and_suspects_no_restore(store, proxy):
    """Nobody tells the node of the retirement, and its reads go back to before the first map."""
    proxy.freeze()
    empty, proxy.revision = proxy.revision, None
    node = store.node(url=proxy.url)
    retired, kept = store.replica(), store.replica(generation="g2")
    old, new, before = store_all(retired), store_all(kept), store.map

    proxy.freeze()
    assert EtcdLog(store.admin._etcd).append([retirement(generation_id("g1"))])
    eventually(lambda: node.stats().blocks == COUNT, 5)
    assert not old.hits(retired) and proxy.stale_reads

    proxy.revision, proxy.stale_reads = empty, 0
    eventually(lambda: proxy.stale_reads > 50)
    proxy.thaw()
    assert new.is_whole(kept) and not old.hits(retired)
    assert store.map == before
