"""One rank sends a shard's slices for all, and must not complete a write that no other knows of."""

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running

KEYS = (b"key",)


def test_a_sender_that_dies_before_its_twins_begin_leaves_no_write_behind():
    clock = Clock(0)
    with running(clock, Setup(ranks=3, ranks_a_shard=3)) as world:
        world.wait_healthy()
        [replica], [node] = world.replicas, world.nodes
        sender, *others = replica.ranks
        world.finish(world.run(replica, Kind.OFFLOAD, KEYS))
        clock.run(clock.now + 0.1)
        rewrite = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), KEYS)
        for rank in others:
            rank.executor.pause(0.2)
        for rank in replica.ranks:
            rank.submit(rewrite)
        clock.run(clock.now + 0.1)
        assert node.stats().staged_writes == 0
        sender.crash(0.5)
        world.finish(rewrite)
        assert all(rewrite.calls[rank.index].accepted for rank in others) and not rewrite.ok
        world.wait_healthy()
        assert world.run(replica, Kind.RELOAD, KEYS).ok
