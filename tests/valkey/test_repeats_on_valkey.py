"""K931: an offload that repeats keys makes only so much work for a server."""

import pytest

from kvpact import Reason

pytestmark = pytest.mark.valkey


@pytest.mark.parametrize("machines", [1, 2])
def test_one_offload_stores_a_key_up_to_64_times(cluster, start, machines):
    replica = cluster.replica(2, 129, 64, store=start().url, machines=machines)
    keys = [b"same"] * 128 + [b"other"]
    done = replica.run("offload", keys, range(129), if_absent=True)
    assert list(done.reasons) == [None] * 64 + [Reason.STORE_FULL] * 64 + [None]
    assert all(replica.run("reload", [b"same", b"other"], [0, 1]).ok)
    assert set(replica.run("offload", keys, range(129), if_absent=True).verdicts) == {"hit"}


def test_the_servers_work_does_not_grow_with_the_square_of_the_repeats(cluster, start):
    (server,) = store = start()
    replica, keys = cluster.replica(1, 64, 64, store=store.url), [b"same"] * 64
    before = server.calls("exists")
    assert all(replica.run("offload", keys, range(64), expire_s=3600).ok)
    assert server.calls("exists") - before < 16 * 64
    before = server.calls("hmget")
    done = replica.run("offload", keys, range(64), expire_s=60, if_absent=True)
    assert set(done.reasons) == {Reason.OUTLASTS}
    assert server.calls("hmget") - before < 32 * 64
