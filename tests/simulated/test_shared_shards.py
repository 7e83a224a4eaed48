"""One rank sends a shard's slices for all, and must not complete a write that no other knows of."""

from kvpact import Kind, Verdict
from simulation.clock import Clock
from simulation.world import Setup, running

KEYS = (b"key",)


def test_a_sender_that_dies_before_its_twins_begin_leaves_no_write_behind():
    clock = Clock(0)
    with running(clock, Setup(ranks=3, ranks_a_shard=3)) as world:
        world.wait_healthy()
        [replica], [node] = world.replicas, world.nodes
        sender, *others = replica.ranks
        world.finish(world.run(replica, Kind.OFFLOAD, world.fresh_keys(1)))
        clock.run(clock.now + 0.1)
        offload = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), KEYS)
        for rank in others:
            rank.executor.pause(0.2)
        for rank in replica.ranks:
            rank.submit(offload)
        clock.run(clock.now + 0.1)
        assert node.stats().staged_writes == 0
        sender.crash(0.5)
        world.finish(offload)
        assert all(offload.calls[rank.index].accepted for rank in others) and not offload.ok
        world.wait_healthy()
        assert world.store_plain(replica, KEYS).first.verdicts == (Verdict.STORED,)
