"""The share of conversations that a leader takes on, in front of one queue."""

from collections import deque
from random import Random

import pytest

from kvpact.executor.welcome import LoadNews, Welcome

SERVICE_S, STEP_S = 0.01, 0.001


class Model:
    def __init__(self, seed=0, starved=True):
        self.rng, self.starved, self.now = Random(seed), starved, 0.0
        self.welcome, self.news = Welcome(), LoadNews()
        self.queue, self.free_s = deque(), 0.0  # of arrival and end

    def offer(self):
        self.welcome.arrived()
        self.free_s = max(self.free_s, self.now) + SERVICE_S
        self.queue.append((self.now, self.free_s))

    def run(self, load, seconds):
        """Returns how many were turned away, and the wait of each that was served."""
        refused, waits_s = 0, []
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            if self.rng.random() < load * STEP_S / SERVICE_S:
                if self.rng.random() < self.news.turned_away:
                    refused += 1
                else:
                    self.offer()
            while self.queue and self.queue[0][1] <= self.now:
                waits_s.append(self.now - self.queue.popleft()[0])
            if self.welcome.due(self.now):
                ages_s = [self.now - came_s for came_s, _ in self.queue]
                self.news = self.welcome.review(self.now, ages_s, self.starved)
        return refused, waits_s


@pytest.mark.parametrize("seed", range(5))
def test_a_load_that_is_carried_turns_nobody_away(seed):
    assert Model(seed).run(0.8, 20)[0] == 0


def test_one_burst_turns_nobody_away():
    model = Model()
    model.run(0.3, 1)
    for _ in range(48):
        model.offer()
    assert model.run(0.3, 3)[0] == 0


def test_requests_are_turned_away_only_while_cores_are_short():
    model = Model()
    assert model.run(10, 2)[0] > 0
    model.starved = False
    model.run(10, 1)
    assert model.run(10, 2)[0] == 0


def test_what_nodes_shed_is_pressure_and_turns_nobody_away():
    model = Model()
    model.welcome.shed()
    news = model.welcome.review(1.0, [], starved=False)
    assert (news.turned_away, news.pressure) == (0, 1) and news.retry_after_s > 0
    assert model.welcome.review(2.0, [], starved=False) == LoadNews()


@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(3))
def test_overload_keeps_the_cores_busy_and_waits_bounded_and_then_ends(seed, load):
    model = Model(seed)
    model.run(0.8, 2)
    model.run(load, 8)
    _, waits_s = model.run(load, 8)
    assert len(waits_s) > 0.9 * 8 / SERVICE_S and max(waits_s) < 1
    model.run(0.8, 2)
    assert model.run(0.8, 2)[0] == 0
