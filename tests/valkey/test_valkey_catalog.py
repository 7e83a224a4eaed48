"""`Catalog` on Valkey."""

import pytest
from cluster import eventually
from routers.chains import chain, store

from kvpact import Catalog

pytestmark = pytest.mark.valkey


@pytest.mark.parametrize("servers", [1, 3])
def test_a_peek_finds_chains_behind_a_fork_and_touches_no_key(cluster, start, servers):
    valkey = start(servers)
    replica = cluster.replica(1, store=valkey.url)
    chains = [store(replica, chain("prompt", 8) + chain(n, 20), tenant="acme") for n in range(6)]
    keys = [(server, key) for server, key in valkey.held() if server.ask("HEXISTS", key, "stamp")]
    before = [server.ask("HGET", key, "ways") for server, key in keys]

    def idle_s():
        return min(server.ask("OBJECT", "IDLETIME", key) for server, key in keys)

    eventually(lambda: idle_s() >= 2)
    with Catalog(valkey.url, replica.ranks[0].identity) as catalog:
        assert [catalog.peek(c, "acme", timeout_s=20).leading_hits for c in chains] == [28] * 6
        assert catalog.peek(chains[0][:12] + chain("other", 3), "acme").leading_hits == 12
    assert idle_s() >= 2
    assert [server.ask("HGET", key, "ways") for server, key in keys] == before
