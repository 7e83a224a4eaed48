"""Replicas that hold the same shards on different numbers of ranks, on any store. A test module
gives these tests its own `store`."""

import random

import pytest
from cluster import Replica, agreed, slice_of

from kvpact import Reason, Verdict

ONE, TWO = [[0, 1, 2, 3]], [[0, 1], [2, 3]]
UNEVEN, TWINS = [[3, 0, 1], [2]], [[0, 1], [1, 2], [2, 3]]


class Sharded(Replica):
    """A rank whose shards are None does not give `shards=`."""

    def __init__(self, cluster, shards, shard_bytes=1000, machines=1, slots=8, **options):
        self._given, self._shard_bytes = shards, shard_bytes
        sizes = [len(own or [0]) * shard_bytes for own in shards]
        super().__init__(cluster.rank_addresses(len(shards), machines), slots, sizes, **options)
        cluster.callback(self.close)

    def open_rank(self, rank, **options):
        return super().open_rank(rank, shards=self._given[rank], **options)

    def fill(self, slot, label):
        for rank, pool in enumerate(self.pools):
            pool[slot][:] = self._bytes(rank, label)

    def holds(self, slot, label):
        return all(pool[slot] == self._bytes(rank, label) for rank, pool in enumerate(self.pools))

    def _bytes(self, rank, label):
        shards = self._given[rank] or [rank]
        return b"".join(slice_of(label, shard, self._shard_bytes) for shard in shards)


def open_all(cluster, layouts, apart=False, **options):
    replicas = [Sharded(cluster, each, machines=len(each) ** apart, **options) for each in layouts]
    return [replica.wait_ready() for replica in replicas]


class SharedShards:
    @pytest.mark.parametrize(
        ("layouts", "options"),
        [
            ([ONE, TWO, [None] * 4, TWINS], {}),
            ([TWO, UNEVEN, TWINS], {"apart": True}),
            ([ONE, TWO], {"shard_bytes": 1 << 20}),
            ([ONE, TWINS], {"encryption_keys": "t:" + "1" * 64}),
        ],
        ids=["together", "apart", "large", "encrypted"],
    )
    def test_each_replica_reloads_what_any_other_has_stored(self, cluster, store, layouts, options):
        replicas = open_all(cluster, layouts, store=store, **options)
        assert len({rank.identity for replica in replicas for rank in replica.ranks}) == 1
        for number, writer in enumerate(replicas):
            hashes = [b"%d %d" % (number, position) for position in range(3)]
            for slot, name in enumerate(hashes):
                writer.fill(slot, name)
            stored = writer.run("offload", writer.run("match", hashes).keys, range(3))
            assert stored.verdicts == (Verdict.STORED,) * 3
            for reader in replicas:
                assert all(reader.run("reload", reader.run("match", hashes).keys, (7, 4, 5)).ok)
                assert all(map(reader.holds, (7, 4, 5), hashes))

    def test_every_shard_of_a_hit_is_from_one_write_however_replicas_race(self, cluster, store):
        replicas, rng = open_all(cluster, [ONE, TWO, UNEVEN], True, store=store), random.Random(0)
        for number, replica in enumerate(replicas):
            replica.fill(0, number)
        for key in (b"%d" % number for number in range(30)):
            calls = [(each, next(each.ids), []) for each in replicas]
            ranks = [(rank, op_id, made) for each, op_id, made in calls for rank in each.ranks]
            for rank, op_id, made in rng.sample(ranks, len(ranks)):
                made.append(rank.offload(op_id, [key], [0], if_absent=True))
            verdicts = [agreed(made).verdicts[0] for *_, made in calls]
            writers = [number for number, each in enumerate(verdicts) if each is Verdict.STORED]
            for reader in replicas:
                assert reader.run("reload", [key], [1]).ok == (True,)
                assert any(reader.holds(1, writer) for writer in writers)

    def test_only_the_same_shards_are_shared_and_twins_must_be_equal(self, cluster, store):
        twins, *others = open_all(cluster, [TWINS, [[0, 1]], [[1, 2, 3, 4]]], store=store)
        twins.fill(0, "a"), twins.fill(1, "b")
        twins.pools[1][1][-1] ^= 1
        done = twins.run("offload", [b"a", b"b"], [0, 1])
        assert done.reasons == (None, Reason.PEER_MISMATCH)
        for other in others:
            assert other.run("reload", [b"a"], [0]).ok == (False,)
