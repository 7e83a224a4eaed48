"""A retirement outlasts a restart with no data directory, and damage to a directory's list."""

import random
import time

import pytest
from durable import durable_node, restart, retired_copy_of
from indexes import held, store
from raw import RawClient

from kvpact import codes
from kvpact.membership.fence import MapFence
from kvpact.store.index import MAX_RETIRED, Index
from kvpact.store.retired import RETIRED_BYTES
from kvpact.wire.store_messages import Retire

FIRST, SECOND, THIRD = (letter * 16 for letter in (b"x", b"y", b"z"))


def retire(node, generation):
    with RawClient(node.address) as client:
        client.ask(Retire(1, generation))


def is_retired(node, generation):
    with RawClient(node.address) as client:
        client.put(b"a" * 16, b"old", generation=generation)
        return client.last.codes == bytes([codes.RETIRED])


@pytest.mark.parametrize("copy", ["kept", "lost"])
def test_noise_in_the_list_takes_no_room_from_true_retirements(cluster, tmp_path, copy):
    node = durable_node(cluster, tmp_path)
    retire(node, FIRST)
    retire(node, SECOND)
    node.kill()
    noise = random.Random(0).randbytes(RETIRED_BYTES - len(FIRST))
    (tmp_path / "kvpact.retired").write_bytes(FIRST + noise)
    if copy == "lost":
        retired_copy_of(node.address).unlink()
    node.start()
    retire(node, THIRD)
    restart(node)
    assert is_retired(node, FIRST) and is_retired(node, THIRD)
    assert is_retired(node, SECOND) == (copy == "kept")


def test_a_retirement_in_etcd_counts_on_a_node_whose_list_is_full():
    fence = MapFence(index := Index(4096), time.monotonic, time.time)
    store(index, [b"a" * 16], generation=FIRST)
    fence.retire([*(number.to_bytes(16) for number in range(1, MAX_RETIRED + 1)), FIRST])
    assert held(index, [b"a" * 16]) == [False]
