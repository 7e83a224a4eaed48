"""Ranks take new weights at their own pace while calls go on. The checks judge each hit."""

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
    with running(clock, Setup(2 + seed % 2)) as world:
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
        world.wait_healthy()
        assert world.store_plain(replica, world.fresh_keys(1)).ok


class Updates:
    """A stream of updates, which each rank takes in its own time. One that is down misses some."""

    def __init__(self, world, barrier=True):
        """Without a `barrier`, calls go on while the ranks catch up."""
        self.barrier = barrier
        self.world, self.clock = world, world.clock
        [self.replica], self.faults = world.replicas, Faults(world)
        self.faults.disarm()
        self.taken = dict.fromkeys(self.replica.ranks, 0)
        self.held = dict(self.taken)

    def pause(self, seconds):
        self.clock.run(self.clock.now + seconds)

    def update(self, rank):
        self.held[rank] = self.taken[rank] = self.taken[rank] + 1
        rank.switch(self.taken[rank])
        self.pause(1)

    def restart(self, rank):
        """With its last weights, the next ones, or the checkpoint."""
        if self.clock.chance(0.5):
            rank.restart(0.1)
        else:
            rank.crash(0.1, silent=self.clock.chance(0.3))
        self.pause(0.09)
        if not rank.up and self.clock.chance(0.5):
            self.taken[rank] += 1
            rank.switch(self.taken[rank])
        self.held[rank] = 0 if self.world.setup.from_checkpoint else self.taken[rank]
        self.pause(4)

    def lose_executor(self, rank):
        self.faults.strike("crash_executor_now", rank, 0)
        self.pause(self.clock.rng.choice((0.01, 2)))

    def cut_off(self, rank):
        self.faults.strike("partition", rank, 1.5)

    def call(self, _=None):
        keys = self.world.fresh_keys(1)
        stored = self.world.store_plain(self.replica, keys).ok
        self.world.finish(self.world.start(self.replica, Kind.RELOAD, keys))
        return stored

    def level(self, _=None):
        """Every rank takes the latest update."""
        latest = max(self.taken.values())
        for rank in self.clock.rng.sample(self.replica.ranks, self.replica.size):
            self.held[rank] = self.taken[rank] = latest
            rank.switch(latest)
            self.pause(1)
            if not self.barrier:
                self.call()


@pytest.mark.parametrize("checkpoint", [False, True])
@pytest.mark.parametrize("seed", [*range(24), 164, 214, 274, 280])
@pytest.mark.parametrize("barrier", [True, False])
def test_no_restart_mixes_weights_and_level_ranks_store_again(seed, checkpoint, barrier):
    clock = Clock(seed)
    with running(clock, Setup(2 + seed % 2, from_checkpoint=checkpoint)) as world:
        world.wait_healthy()
        stream = Updates(world, barrier)
        steps = [stream.update, stream.restart, stream.level, stream.call]
        steps += [stream.lose_executor, stream.cut_off]
        for step in clock.rng.choices(steps, (4, 2, 1, 3, 1, 1), k=12):
            step(clock.rng.choice(world.ranks))
        stream.call()
        stream.pause(4)
        stream.level()
        world.wait_healthy()
        assert stream.call()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("checkpoint", "story"),
    [
        (False, "call 0, restart 1, update 0, restart 0"),
        (False, "call 0, restart 1, update 0, lose_executor 1, restart 0"),
        (False, "call 0, restart 1, cut_off 0, update 0, restart 0"),
        (True, "update 1, restart 1, update 0, update 1"),
        (True, "update 1, update 0, restart 1, lose_executor 0, call 0, update 1"),
    ],
)
def test_restarted_ranks_store_only_if_they_hold_the_same_weights(seed, checkpoint, story):
    with running(Clock(seed), Setup(2, from_checkpoint=checkpoint)) as world:
        world.wait_healthy()
        stream = Updates(world)
        for step, rank in map(str.split, story.split(", ")):
            getattr(stream, step)(world.ranks[int(rank)])
        stream.pause(4)
        assert stream.call() == (len(set(stream.held.values())) == 1)
        stream.level()
        assert stream.call()
