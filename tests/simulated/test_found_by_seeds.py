"""Open bugs that long runs of seeds have found, each staged so that it needs no luck."""

import pytest

from kvpact import Kind
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.world import Setup, running


def offload(world, keys, **terms):
    """The last rank calls last, so its executor is the one to hear that the write is complete."""
    replica = world.replicas[0]
    operation = world.history.new(replica, Kind.OFFLOAD, next(replica.ids), keys, None)
    operation.terms.update(terms)
    for rank in replica.ranks:
        world.clock.run(world.clock.now + 0.05)
        rank.submit(operation)
    return operation


@pytest.mark.xfail(reason="K566", strict=True, raises=Violation)
def test_a_hung_drive_fails_no_offload_that_shortens_an_expiry():
    with running(Clock(0), Setup(ranks=1, drives=1)) as world:
        world.wait_healthy()
        keys = world.fresh_keys(1)
        assert world.finish(offload(world, keys, expire_s=600)).ok
        world.nodes[0].drives[0].hang(3)
        shorter = world.finish(offload(world, keys, expire_s=60))
        world.checks.require(shorter.ok, "work succeeds", shorter.first.completion)


@pytest.mark.xfail(reason="K567", strict=True, raises=Violation)
def test_a_second_that_only_a_dead_rank_knew_of_hears_the_verdict():
    for usual_second in ("node1", "node2"):  # one of them is
        with running(clock := Clock(0), Setup(ranks=3, nodes=3)) as world:
            world.wait_healthy()
            keys = world.keys_on(world.nodes[0], 1)
            world.network.cut("node0", usual_second, 5)
            operation = offload(world, keys, copies=2)
            while not any(w.order for node in world.nodes[1:] for w in node.staged()):
                assert not operation.first
                clock.step()
            Faults(world).crash_now(world.ranks[-1], 0)
            clock.run(clock.now + 30)
            left = [node.name for node in world.nodes if node.staged()]
            world.checks.require(not left, "bounded state", f"{left} have no verdict")
