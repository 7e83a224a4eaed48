"""What a node says of its own speed."""

from math import inf
from random import Random
from types import SimpleNamespace

import pytest

from kvpact.node.serve.stalls import Stalls
from kvpact.node.serve.trials import ACCUSERS, FAILURES, Trials
from kvpact.protocol.messages import Finding, Trial
from kvpact.protocol.queries import NodeStats
from kvpact.timing import TICK_S

FAST, SLOW, BUSY, UNSURE = Finding


class Node:
    def __init__(self):
        self.now, self.stats, self.stalls = 0.0, NodeStats(), Stalls(0.0)
        self.trials = Trials(lambda: self.now, self.stalls, self.stats)

    def run(self, seconds):
        until_s = self.now + seconds
        while self.now < until_s:
            self.stall(min(TICK_S, until_s - self.now))

    def stall(self, seconds):
        self.now += seconds
        self.stalls.look(self.now)
        self.trials.tick()


class Caller:
    def __init__(self, node, bytes_per_s=inf, losses_s=()):
        """`losses_s` delay its first echoes."""
        self._node, self.bytes_per_s, self._losses_s = node, bytes_per_s, iter(losses_s)
        self._filler, self._echoes, self.answers = [], [], []
        self.link = SimpleNamespace(closed=False, send=self._filler.append)
        self.echo, self.send = self._echoes.append, self.answers.append

    def ask(self, large=False, quick=False, fair=False):
        self._node.trials.ask(self, Trial(1, large, quick, fair))
        while self._echoes:
            size_bytes, self._filler[:] = sum(map(len, self._filler)), []
            self._node.run(size_bytes / self.bytes_per_s + next(self._losses_s, 0))
            self._echoes.pop()()
        return self.answers.pop().finding

    def keep_asking(self, **how):
        return [self.ask(**how) for _ in range(FAILURES)][-1]


@pytest.mark.parametrize(
    ("bytes_per_s", "how", "finding"),
    [
        (6e6, {}, FAST),
        (3e6, {}, SLOW),
        (1e4, {}, SLOW),
        (25e6, {"large": True}, FAST),
        (12e6, {"large": True}, SLOW),
        (25e6, {"quick": True}, FAST),
        (15e6, {"quick": True}, SLOW),
    ],
)
def test_a_trial_tells_a_links_speed(bytes_per_s, how, finding):
    assert Caller(Node(), bytes_per_s).keep_asking(**how) is finding


def test_a_packet_that_is_lost_in_every_step_fails_only_a_quick_trial():
    assert Caller(Node(), losses_s=[0.2, 0] * 12).ask() is FAST
    assert Caller(Node(), losses_s=[0.2]).ask(quick=True) is SLOW


@pytest.mark.parametrize(
    ("bytes_per_s", "waits_s", "finding"),
    [
        (25e6, [0.02], FAST),
        (100e6, [0.03, 0.02, 0.025], FAST),
        (15e6, [0.02], SLOW),
        (inf, [0.005, 0.04], SLOW),  # such a queue could fail a healthy node's trial
        (inf, [0.06], SLOW),
    ],
)
def test_a_quick_trial_leaves_out_only_a_short_and_steady_queue(bytes_per_s, waits_s, finding):
    assert Caller(Node(), bytes_per_s, waits_s * 6).ask(quick=True) is finding


def test_a_link_that_passes_a_quick_trial_passes_the_other_too():
    """So a replica's own link is never the reason for which a node is found unfit."""
    rng, passed = Random(0), 0
    for _ in range(2000):
        rate, least_s, more_s = rng.uniform(1e7, 1e8), rng.uniform(0, 0.05), rng.uniform(0, 0.04)
        waits_s = [least_s + rng.uniform(0, more_s) for _ in range(6)]
        if Caller(Node(), rate, waits_s).ask(quick=True) is FAST:
            passed += 1
            assert Caller(Node(), rate, rng.sample(waits_s, 6) * 99).keep_asking() is FAST
    assert passed > 500


@pytest.mark.parametrize(("round_trip_s", "finding"), [(0.25, FAST), (0.35, SLOW)])
def test_a_node_may_be_far_away(round_trip_s, finding):
    assert Caller(Node(), losses_s=[round_trip_s] * 99).keep_asking() is finding


def test_one_callers_slow_link_does_not_make_the_node_slow_for_another():
    node = Node()
    assert Caller(node, 1e6).keep_asking() is SLOW
    assert Caller(node).ask() is FAST


@pytest.mark.parametrize(("bytes_per_s", "finding"), [(1e6, SLOW), (1e9, FAST)])
def test_a_fleet_costs_a_node_few_trials(bytes_per_s, finding):
    node = Node()
    findings = [Caller(node, bytes_per_s).ask() for _ in range(1000)]
    assert set(findings[FAILURES:]) == {finding} and node.stats.trials <= FAILURES


@pytest.mark.parametrize("fair", [False, True])
def test_a_node_is_unfit_for_all_while_several_callers_find_it_slower_than_others(fair):
    node = Node()
    for _ in range(ACCUSERS):
        assert not node.trials.is_unfit
        assert Caller(node, 3e6).keep_asking(fair=fair) is SLOW
    assert node.trials.is_unfit == fair
    node.run(2)
    assert not node.trials.is_unfit


def test_another_callers_success_does_not_pass_a_quick_trial():
    node = Node()
    assert Caller(node).ask(quick=True) is FAST
    assert Caller(node, 1e6).ask(quick=True) is SLOW


@pytest.mark.parametrize("direction", ["bytes_in", "bytes_out"])
def test_a_link_that_is_full_of_work_is_not_slow(direction):
    node = Node()
    setattr(node.stats, direction, 10**7)
    node.run(1)
    node.trials.sweep()
    assert Caller(node, 1e5).keep_asking() is FAST and not node.stats.trials


def test_a_caller_that_never_echoes_keeps_no_other_from_its_trial():
    node = Node()
    node.trials.ask(Caller(node), Trial(1, large=False, quick=False))
    assert Caller(node).ask() is UNSURE
    node.run(1)
    assert Caller(node).ask() is FAST


@pytest.mark.parametrize(("cores", "finding"), [(0.1, SLOW), (1, BUSY)])
def test_stalls_count_while_they_recur_unless_the_node_is_short_of_cpu(cores, finding):
    node = Node()
    node.trials.wanted_cores = cores
    node.stall(3)
    assert Caller(node).ask() is FAST
    node.run(0.03)
    node.stall(0.3)
    assert Caller(node).ask() is finding
    node.run(0.4)
    assert Caller(node).ask() is FAST
