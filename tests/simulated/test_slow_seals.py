"""On slow links a ballot takes longer than a rank at first waits for it."""

import pytest

from simulation.clock import Clock
from simulation.faults import Faults
from simulation.world import Setup, running


@pytest.mark.parametrize(("ranks", "hop_s"), [(3, 0.3), (8, 0.2), (8, 0.3)])
def test_ranks_do_not_keep_each_others_ballots_from_ending(ranks, hop_s):
    for seed in range(8):
        clock = Clock(seed, given={"seal_ambushes": 0})
        with running(clock, Setup(ranks)) as world:
            world.wait_healthy()
            for rank in world.ranks:
                world.network.slow(rank.name, 60, hop_s / 2)
            Faults(world).pause(world.ranks[0], 1.5)
            clock.run(clock.now + 1.5)
            assert not world.healthy()
            world.wait_healthy()
