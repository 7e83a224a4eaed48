"""Checks, for any store, that replicas share blocks however their ranks are spread."""

from random import Random

from cluster import agreed, slice_of

from kvpact import Verdict

RANKS, SLOTS, BLOCKS = 6, 8, 5
SHARDS = {"none shared": (0, 1, 2, 3, 4, 5), "some shared": (0, 0, 4, 9, 9, 4)}


def check_that_all_spreads_share_blocks(cluster, store, slice_bytes, shards):
    """Each replica writes some blocks, and reads all of them with a gap. Each rank has slots of its
    own choice."""
    rng, replicas, keys = Random(slice_bytes), [], []

    def run(replica, kind, keys, prepare, **options):
        slots, op_id = [rng.sample(range(SLOTS), len(keys)) for _ in shards], next(replica.ids)
        for pool, shard, own in zip(replica.pools, shards, slots, strict=True):
            for key, slot in zip(keys, own, strict=True):
                pool[slot][:] = prepare(key, shard, slice_bytes)
        calls = zip(replica.ranks, slots, strict=True)
        return agreed([getattr(e, kind)(op_id, keys, own, **options) for e, own in calls]), slots

    for machines in (1, 2):
        replica = cluster.replica(RANKS, SLOTS, slice_bytes, False, machines, store=store)
        replica.close()
        replica.ranks = [replica.open_rank(rank, shard=shard) for rank, shard in enumerate(shards)]
        replicas.append(replica.wait_ready())
        assert len({rank.stats().executor_pid for rank in replica.ranks}) == machines
        keys += (new := [b"%d %d" % (machines, n) for n in range(BLOCKS // 2)])
        done, _ = run(replica, "offload", new, slice_of, if_absent=True)
        assert set(done.verdicts) == {Verdict.STORED}
    keys.insert(1, b"absent")
    for replica in replicas:
        done, slots = run(replica, "reload", keys, lambda *_: bytes(slice_bytes))
        assert list(done.ok) == [key != b"absent" for key in keys]
        for pool, shard, own in zip(replica.pools, shards, slots, strict=True):
            for key, slot, is_hit in zip(keys, own, done.ok, strict=True):
                assert not is_hit or pool[slot] == slice_of(key, shard, slice_bytes)
