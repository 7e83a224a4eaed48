"""The share of conversations that a leader takes on, in front of one queue."""

from collections import deque
from random import Random
from statistics import mean, quantiles

import pytest

from kvpact.executor.replica.welcome import LoadNews, Welcome

SERVICE_S, STEP_S = 0.01, 0.001


class Model:
    """Cores serve the requests of all replicas in order, each in SERVICE_S on average."""

    def __init__(self, seed=0, starved=True, replicas=1):
        self.rng, self.starved, self.now = Random(seed), starved, 0.0
        self.welcomes, self.news = [Welcome() for _ in range(replicas)], [LoadNews()] * replicas
        self.queues, self.free_s = [deque() for _ in range(replicas)], 0.0  # of arrival and end
        self.shares = []  # that each request of the last run met

    def offer(self, replica=0, lot=1.0):
        self.welcomes[replica].offered()
        self.shares.append(1 - self.news[replica].turned_away)
        if lot < self.news[replica].turned_away:
            return False
        self.welcomes[replica].arrived()
        self.free_s = max(self.free_s, self.now) + SERVICE_S
        self.queues[replica].append((self.now, self.free_s))
        return True

    def run(self, load, seconds):
        """Returns how many were turned away, and the wait of each that was served."""
        refused, waits_s, self.shares = 0, [], []
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            for _ in range(10):
                if self.rng.random() < load * STEP_S / SERVICE_S / 10:
                    refused += not self.offer(self.rng.randrange(len(self.news)), self.rng.random())
            for n, (welcome, queue) in enumerate(zip(self.welcomes, self.queues, strict=True)):
                while queue and queue[0][1] <= self.now:
                    waits_s.append(self.now - queue.popleft()[0])
                if welcome.due(self.now):
                    oldest_s = self.now - queue[0][0] if queue else 0
                    self.news[n] = welcome.review(self.now, len(queue), oldest_s, self.starved)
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


@pytest.mark.parametrize("starved", [False, True])
def test_a_queue_that_nodes_allow_turns_requests_away_only_while_cores_are_short(starved):
    welcome, news = Welcome(), []
    for review in range(1, 200):  # 100 a second, each for 0.7 s
        for _ in range(5):
            welcome.offered()
            welcome.arrived()
        queue = min(5 * review, 70)
        news.append(welcome.review(review / 20, queue, queue / 100, starved and review < 100))
    assert any(each.turned_away for each in news) == starved
    assert any(each.short_of_cores for each in news) == starved and not news[-1].turned_away


def test_a_queue_that_no_node_sees_is_bounded_too():
    model = Model(starved=False)
    model.run(0.8, 2)
    model.run(3, 8)
    _, waits_s = model.run(3, 8)
    assert len(waits_s) > 0.9 * 8 / SERVICE_S and max(waits_s) < 1
    assert not model.news[0].short_of_cores
    model.run(0.8, 2)
    assert model.run(0.8, 2)[0] == 0


def test_what_nodes_shed_is_pressure_and_turns_nobody_away():
    welcome = Welcome()
    welcome.shed()
    news = welcome.review(1.0, 0, 0, starved=False)
    assert (news.turned_away, news.pressure) == (0, 1) and news.retry_after_s > 0
    assert welcome.review(2.0, 0, 0, starved=False) == LoadNews()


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


@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(3))
def test_replicas_that_share_cores_let_the_same_conversations_in_at_every_turn(seed, load):
    model = Model(seed, replicas=8)
    model.run(0.8, 4)
    model.run(load, 8)
    model.run(load, 8)
    assert quantiles(model.shares, n=10)[0] > 0.5 * mean(model.shares)
