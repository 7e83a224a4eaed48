"""The share of conversations that a leader takes on, in front of one queue."""

from collections import deque
from random import Random
from statistics import mean, quantiles

import pytest

from kvpact.executor.replica.shortage import LoopUse
from kvpact.executor.replica.welcome import LoadNews, Welcome

SERVICE_S, STEP_S = 0.01, 0.001
POOL_OPERATIONS = 64
HOPS = 18  # as measured: an operation takes as long as this many waits for a core


class Model:
    """Cores serve the requests of all replicas in order. With `link`, a link does."""

    def __init__(self, seed=0, link=False, replicas=1):
        self.rng, self.link, self.now = Random(seed), link, 0.0
        self.welcomes, self.news = [Welcome() for _ in range(replicas)], [LoadNews()] * replicas
        self.queues, self.free_s = [deque() for _ in range(replicas)], 0.0  # of arrival and end
        self.at_slow_node = deque()  # likewise, of the first replica
        self.ran_s = self.waited_s = self.turns = 0
        self.shares = []  # that each request of the last run met

    def offer(self, replica=0, lot=1.0, slow_s=0):
        self.welcomes[replica].offered()
        self.shares.append(1 - self.news[replica].turned_away)
        if lot < self.news[replica].turned_away:
            return False
        self.welcomes[replica].arrived()
        if slow_s:
            self.at_slow_node.append((self.now, self.now + slow_s))
        else:
            self.free_s = max(self.free_s, self.now) + SERVICE_S
            self.queues[replica].append((self.now, self.free_s))
        return True

    def run(self, load, seconds, slow_share=0, slow_s=3, hop_s=0, running=0.1):
        """Returns how many were turned away, and the wait of each that was served. `hop_s` is a
        wait for a core that other programs cause."""
        refused, waits_s, self.shares, rng = 0, [], [], self.rng
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            for _ in range(10):
                if rng.random() < load * STEP_S / SERVICE_S / 10:
                    slow = rng.random() < slow_share
                    replica = rng.randrange(len(self.news))
                    refused += not self.offer(replica, rng.random(), slow * slow_s)
            self._use_cores(hop_s, running)
            while self.at_slow_node and self.at_slow_node[0][1] <= self.now:
                self.at_slow_node.popleft()
            for n, (welcome, queue) in enumerate(zip(self.welcomes, self.queues, strict=True)):
                while queue and queue[0][1] <= self.now:
                    waits_s.append(self.now - queue.popleft()[0])
                if welcome.due(self.now):
                    use = LoopUse(self.ran_s, self.waited_s, int(self.turns))
                    self.news[n] = welcome.review(self.now, *self._open(queue), use)
        return refused, waits_s

    def _use_cores(self, hop_s, running):
        """The loop waits for a core, and then runs or sleeps for 3 ms."""
        if not self.link:
            hop_s += max(self.free_s - self.now, 0) / HOPS
        turns = STEP_S / (hop_s + 0.003)
        self.turns += turns
        self.waited_s += turns * hop_s
        self.ran_s += turns * 0.003 * running

    def _open(self, queue):
        first_s = min((each[0][0] for each in (queue, self.at_slow_node) if each), default=self.now)
        return len(queue) + len(self.at_slow_node), self.now - first_s


@pytest.mark.parametrize("seed", range(5))
def test_a_load_that_is_carried_turns_nobody_away(seed):
    assert Model(seed).run(0.89, 20)[0] == 0


@pytest.mark.parametrize("operations", [POOL_OPERATIONS, 4 * POOL_OPERATIONS])
def test_a_burst_that_fills_the_pool_is_served_whole_among_other_work(operations):
    model = Model()
    model.run(0.3, 1)
    assert all(model.offer() for _ in range(operations))
    refused, waits_s = model.run(0.3, 5)
    assert refused == 0 and len(waits_s) > operations


@pytest.mark.parametrize("slow_s", [0.8, 3])  # until a silent node is given up; and a slow one
@pytest.mark.parametrize("slow_share", [0.5, 1])
@pytest.mark.parametrize("running", [0.1, 0.7])
def test_operations_that_wait_for_one_node_are_no_overload(slow_s, slow_share, running):
    model = Model()
    model.run(0.8, 1)
    assert model.run(0.8, 6, slow_share, slow_s, running=running)[0] == 0


@pytest.mark.parametrize(("hop_s", "for_s"), [(0.3, 0.3), (0.02, 0.3), (0.004, 2)])
def test_nor_are_they_when_the_leader_has_to_wait_a_moment_for_a_core(hop_s, for_s):
    model = Model()
    model.run(0.5, 1)
    for _ in range(4):
        assert model.run(0.5, 1, slow_share=0.5)[0] == 0
        assert model.run(0.5, for_s, slow_share=0.5, hop_s=hop_s)[0] == 0


def test_a_slow_node_costs_an_overloaded_replica_little():
    model = Model()
    model.run(3, 6)
    assert len(model.run(3, 8, slow_share=0.2)[1]) > 0.8 * 8 / SERVICE_S


def test_a_full_link_is_left_to_the_nodes():
    assert Model(link=True).run(3, 6)[0] == 0


def test_a_loop_that_never_rests_is_short_of_cores_though_it_never_waits():
    model = Model(link=True)
    model.run(3, 4, running=1)
    assert model.news[0].short_of_cores and model.news[0].turned_away > 0.5


def test_requests_are_turned_away_only_while_cores_are_short():
    welcome, news = Welcome(), []
    for review in range(1, 200):  # 100 a second, each for 0.7 s, in a queue that nodes allow
        for _ in range(5):
            welcome.offered()
            welcome.arrived()
        length, waited_s = min(5 * review, 70), min(review, 100) * 0.04
        use = LoopUse(0, waited_s, 2 * review)
        news.append(welcome.review(review / 20, length, length / 100, use))
    assert news[99].short_of_cores and news[99].turned_away
    assert not any(each.turned_away for each in news[170:])


def test_what_nodes_shed_is_pressure_and_turns_nobody_away():
    welcome = Welcome()
    welcome.shed()
    news = welcome.review(1.0, 0, 0, LoopUse())
    assert (news.turned_away, news.pressure) == (0, 1) and news.retry_after_s > 0
    assert welcome.review(2.0, 0, 0, LoopUse()) == LoadNews()


@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(3))
def test_overload_keeps_the_store_busy_and_waits_short_and_then_ends(seed, load):
    model = Model(seed)
    model.run(0.8, 2)
    model.run(load, 1 + load * 0.7)  # until what came before the limit is done
    _, waits_s = model.run(load, 8)
    assert model.news[0].pressure == 1 and model.news[0].short_of_cores
    assert len(waits_s) > 0.9 * 8 / SERVICE_S and mean(waits_s) < 0.2 and max(waits_s) < 0.5
    model.run(0.8, 2)
    assert model.run(0.8, 2)[0] == 0


@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(3))
def test_replicas_that_share_cores_let_the_same_conversations_in_at_every_turn(seed, load):
    model = Model(seed, replicas=8)
    model.run(0.8, 4)
    model.run(load, 8)
    model.run(load, 8)
    assert quantiles(model.shares, n=10)[0] > 0.6 * mean(model.shares)


def test_requests_that_come_in_late_batches_do_not_move_the_share():
    """Nine tenths are turned away. The scheduler steps ten times a second, and misses some."""
    rng, welcome, due, shares = Random(0), Welcome(), 0, []
    for review in range(1, 600):
        due += 4
        if (review % 2 == 0 and rng.random() < 0.8) or due > 16:
            for _ in range(due):
                welcome.offered()
            due = 0
        welcome.arrived()
        operations = min(review, 12) if review < 30 else 3
        news = welcome.review(review / 20, operations, 1.0, LoopUse(0, review / 20, review))
        shares.append(1 - news.turned_away)
    assert max(shares[200:]) < 1.5 * min(shares[200:])


def test_a_slow_node_does_not_prolong_an_overload():
    model = Model()
    model.run(3, 6)
    model.run(0.8, 2, slow_share=0.5)
    assert model.run(0.8, 2, slow_share=0.5)[0] == 0


@pytest.mark.parametrize("gaps_s", [[0.05] * 2000, [3600]], ids=["a slight overload", "a pause"])
def test_a_long_time_with_no_queue_lets_all_in_though_the_core_stays_busy(gaps_s):
    """K1217."""
    welcome, now = Welcome(), 0.0

    def review(gap_s, operations):
        nonlocal now
        now += gap_s
        for _ in range(10):
            welcome.offered(), welcome.arrived()
        return welcome.review(now, operations, 1.0, LoopUse(ran_s=now))

    assert [review(0.05, 9 * n) for n in range(60)][-1].turned_away
    for number, gap_s in enumerate(gaps_s):
        if number % 20 == 19:
            welcome.dropped()
        news = review(gap_s, 0)
    assert not news.turned_away
