"""A block that may mix two attempts is taken back out of the node that the map gives it."""

import pytest
from cluster import agreed, eventually

pytestmark = [pytest.mark.etcd, pytest.mark.slow]


@pytest.mark.parametrize("placed", [False, True])
def test_a_repeat_on_one_rank_withdraws_the_blocks(store, placed):
    store.nodes(2)
    writer, reader, keys = store.replica(), store.replica(), [b"key %d" % n for n in range(8)]
    keys = writer.run("match", keys).keys if placed else keys
    assert all(agreed([e.offload(None, keys, range(8), label="a") for e in writer.ranks]).ok)
    assert all(reader.run("reload", keys, range(8)).ok)
    with pytest.raises(ValueError, match="new label"):
        writer.ranks[0].offload(None, keys, range(8), label="a")
    eventually(lambda: not any(reader.run("reload", keys, range(8)).ok))
