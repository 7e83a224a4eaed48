"""Two replicas that offload the same blocks while the map changes."""

from unittest.mock import patch

import pytest

from kvpact import Reason
from kvpact.node.index.staging import Staging
from simulation.membership import World
from simulation.membership.stories import form

BLOCKS = 3


def failures(seed, drains):
    """The reasons for which blocks of the racing offloads have failed."""
    reasons = set()

    def race(replica, keys):
        yield replica.world.rng.uniform(0, 0.06)
        done = yield "offload", keys, range(BLOCKS)
        reasons.update(filter(None, done.reasons))

    with World(seed) as world:
        nodes = form(world, 3, durable=True)
        for node in nodes:  # so that the claims of a race overlap a change of the map
            world.network.slow(node.host, 10, 0.01)
        if drains:
            world.drain(world.rng.choice(nodes))
        end_s = world.clock.now + 2.5
        while world.clock.now < end_s:
            keys = [world.rng.randbytes(8) for _ in range(BLOCKS)]
            for replica in world.replicas:
                replica.start(race(replica, keys))
            while not all(replica.is_idle for replica in world.replicas):
                world.wait(0.001)
    return reasons


def deadlocks_if_rivals_are_always_awaited(seed):
    never = property(lambda _: False, lambda *_: None)
    with patch.object(Staging, "beside_rivals", never):
        return Reason.RIVAL_WRITE in failures(seed, drains=True)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(3))
def test_replicas_that_race_during_a_drain_do_not_wait_for_each_other(first):
    """K404. About one seed in fifty shows it, and any change of the code makes those others."""
    seed = next(filter(deadlocks_if_rivals_are_always_awaited, range(first, 1500, 3)))
    assert Reason.RIVAL_WRITE not in failures(seed, drains=True)
    assert not failures(seed, drains=False)
