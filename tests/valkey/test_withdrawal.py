"""A block that may mix two attempts is taken back out of the server."""

import pytest
from cluster import agreed, eventually

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.mark.parametrize("servers", [1, 3])
def test_a_repeat_on_one_rank_withdraws_the_blocks(cluster, start, servers):
    url, keys = start(servers).url, [b"key %d" % n for n in range(8)]
    writer, reader = cluster.replica(2, store=url), cluster.replica(2, store=url)
    assert all(agreed([e.offload(None, keys, range(8), label="a") for e in writer.ranks]).ok)
    with pytest.raises(ValueError, match="new label"):
        writer.ranks[0].offload(None, keys, range(8), label="a")
    eventually(lambda: not any(reader.run("reload", keys, range(8)).ok))
    assert all(reader.run("offload", keys, range(8), if_absent=True).ok)
