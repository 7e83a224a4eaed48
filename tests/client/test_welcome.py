"""The share of conversations that a leader takes on, in front of one queue."""

from collections import deque
from random import Random

import pytest

from kvpact.executor.welcome import LoadNews, Welcome
from kvpact.timing import RECOVERY_S

SERVICE_S, STEP_S, SHEDS_AT_S = 0.01, 0.001, 0.5


class Model:
    """The queue is for cores if `starved`, and otherwise for a link, whose node sheds."""

    def __init__(self, seed=0, starved=False):
        self.rng, self.starved, self.now = Random(seed), starved, 0.0
        self.welcome, self.news = Welcome(), LoadNews()
        self.queue, self.free_s = deque(), 0.0  # of arrival and end

    def offer(self):
        self.welcome.arrived()
        if not self.starved and self.free_s - self.now > SHEDS_AT_S:
            return self.welcome.ended(shed=True)
        self.free_s = max(self.free_s, self.now) + SERVICE_S
        self.queue.append((self.now, self.free_s))

    def run(self, load, seconds):
        """Returns how many were turned away, and how many served."""
        refused = served = 0
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            if self.rng.random() < load * STEP_S / SERVICE_S:
                if self.rng.random() < self.news.turned_away:
                    refused += 1
                else:
                    self.offer()
            while self.queue and self.queue[0][1] <= self.now:
                served += 1
                self.queue.popleft()
                self.welcome.ended(shed=False)
            if self.welcome.due(self.now):
                ages_s = [self.now - came_s for came_s, _ in self.queue]
                self.news = self.welcome.review(self.now, ages_s, self.starved)
        return refused, served


@pytest.mark.parametrize("starved", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_a_load_that_is_carried_turns_nobody_away(seed, starved):
    assert Model(seed, starved).run(0.8, 20)[0] == 0


@pytest.mark.parametrize("starved", [False, True])
def test_one_burst_turns_nobody_away(starved):
    model = Model(starved=starved)
    model.run(0.3, 1)
    for _ in range(48):
        model.offer()
    assert model.run(0.3, 3)[0] == 0


def test_a_few_shed_operations_turn_nobody_away():
    model = Model()
    for _ in range(40):
        model.welcome.ended(shed=True)
        assert model.run(0.8, 0.25)[0] == 0


@pytest.mark.parametrize("starved", [False, True])
@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(3))
def test_overload_turns_conversations_away_keeps_most_of_the_goodput_and_then_ends(
    seed, load, starved
):
    model = Model(seed, starved)
    model.run(0.8, 2)
    model.run(load, 12)
    refused, served = model.run(load, 8)
    assert refused > (load - 2) * 8 / SERVICE_S
    assert served > 0.7 * 8 / SERVICE_S
    model.run(0.8, RECOVERY_S)
    assert model.run(0.8, 2)[0] == 0 and model.news.turned_away == 0
