"""`shards=` on nodes."""

import itertools
import random

import pytest
from cluster import eventually
from sharded import ONE, TWO, Sharded, SharedShards, open_all

from kvpact import ReplicaError
from kvpact.backends.slices import Slots
from kvpact.keys.shards import checked_holding


@pytest.fixture
def store(cluster):
    return cluster.node().address


class TestOnNodes(SharedShards):
    pass


@pytest.mark.parametrize(
    ("shard", "shards", "cause"),
    [
        (0, [0], "not both"),
        *((None, bad, "different numbers") for bad in ([], [1, 1], [-1], [64], itertools.count())),
        *((None, bad, "list of numbers") for bad in (2, "01", b"\0", {0, 1})),
        (None, [0.0], "integer"),
        (None, [0, 1, 2], "4096 bytes is not 3 equal shards"),
    ],
)
def test_wrong_shards_are_refused(shard, shards, cause):
    with pytest.raises((TypeError, ValueError), match=cause):
        checked_holding(0, shard, shards, 4096)


def test_ranks_whose_common_shard_differs_in_size_are_refused(cluster):
    replica = cluster.replica(2, ready=False, machines=1, shards=[0, 1])
    replica.ranks[1].close()
    replica.ranks[1] = replica.open_rank(1, shards=[1])
    with pytest.raises(ReplicaError, match="same shard, but their slices differ in size"):
        replica.ranks[1].wait_ready()


def test_a_machine_may_hold_more_slices_than_a_request_can_name(cluster, store):
    replica = Sharded(cluster, [list(range(32))] * 3, shard_bytes=16, store=store).wait_ready()
    replica.fill(0, "a")
    assert (
        replica.run("offload", [b"a"], [0]).ok == replica.run("reload", [b"a"], [1]).ok == (True,)
    )
    assert replica.holds(1, "a")


def test_the_copies_of_a_shared_prompt_keep_each_shard_in_its_place(cluster):
    nodes, prompt = (cluster.node(), cluster.node()), [b"system", b"prompt"]
    two, one = open_all(cluster, [TWO, ONE], store=cluster.store)
    two.fill(0, prompt[0]), two.fill(1, prompt[1])
    two.run("offload", two.run("match", prompt).keys, [0, 1])
    chats = ([*prompt, b"%d" % number] for number in itertools.count())
    eventually(lambda: two.run("match", next(chats)) and all(n.stats().blocks == 2 for n in nodes))
    for chat in itertools.islice(chats, 12):
        assert all(one.run("reload", one.run("match", chat).keys[:2], [0, 1]).ok)
        assert all(map(one.holds, [0, 1], prompt))


@pytest.mark.parametrize("seed", range(20))
def test_the_shards_of_a_slot_are_its_bytes_in_order(seed):
    def addresses(pool):
        return [at + 3 * step + n for at, length, step in pool.spans for n in range(length)]

    rng = random.Random(seed)
    count, shard_bytes = rng.randint(1, 8), rng.randint(1, 20)
    ends = sorted({0, count * shard_bytes, *rng.choices(range(count * shard_bytes), k=seed)})
    whole = Slots(None, [(1000 * a, b - a, b - a + seed) for a, b in itertools.pairwise(ends)])
    parts = whole.by_shard(count)
    assert {part.slice_bytes for part in parts} == {shard_bytes}
    assert [address for part in parts for address in addresses(part)] == addresses(whole)
