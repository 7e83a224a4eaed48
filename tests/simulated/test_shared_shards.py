"""One rank sends a shard's slices for all, so a write can be complete before the others begin."""

from kvpact import Kind
from simulation.clock import Clock
from simulation.world import Setup, running

KEYS = (b"key",)


def test_ranks_that_never_began_a_failed_rewrite_abort_it_for_its_dead_sender():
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
        assert node.stats().staged_writes == 1
        sender.crash(0.5)
        world.finish(rewrite)
        assert all(rewrite.calls[rank.index].accepted for rank in others) and not rewrite.ok
        world.wait_healthy()
        assert world.run(replica, Kind.RELOAD, KEYS).ok
