"""Ranks take private updates at their own pace while calls go on. The checks judge each hit."""

import pytest

from kvpact import Kind
from simulation.clock import Clock
from simulation.faults import Faults
from simulation.world import Setup, running

UPDATES = 4


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("seed", [*range(24), 58, 352])
def test_no_block_mixes_weights_however_far_ranks_are_apart(seed, restarts):
    clock = Clock(seed)
    rng = clock.rng
    with running(clock, Setup(2 + seed % 2, private_replicas=1)) as world:
        [replica], faults = world.replicas, Faults(world)
        faults.disarm()
        world.wait_healthy()
        weights = dict.fromkeys(replica.ranks, 0)
        while behind := [rank for rank in weights if weights[rank] < UPDATES]:
            weights[rank := rng.choice(behind)] += 1
            rank.switch(weights[rank])
            if clock.chance(0.2):
                faults.strike("reset_peer_link", rng.choice(replica.ranks), 0)
            clock.run(clock.now + 1)
            if restarts and clock.chance(0.3):
                rng.choice(replica.ranks).crash(0.1)
                clock.run(clock.now + 2)
            if clock.chance(0.5):
                keys = world.fresh_keys(1)
                world.store_plain(replica, keys)
                world.finish(world.start(replica, Kind.RELOAD, keys))
        for rank in replica.ranks:
            rank.vouch_if_asked()
        world.wait_healthy()
        assert world.store_plain(replica, world.fresh_keys(1)).ok
