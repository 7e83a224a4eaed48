"""What exams cost in a large store."""

from itertools import cycle
from random import Random
from types import SimpleNamespace

import pytest

from kvpact.executor.transfer import examined
from kvpact.health.exams import Exams
from kvpact.node.serve.trials import Trials
from kvpact.protocol.messages import Finding, Trial
from kvpact.timing import TICK_S


def asked_until_the_end(findings, comparison):
    """The node gives these `findings` in turn."""
    asked, now, findings = [], 0.0, iter(findings)

    def start_trial(address, trial, done):
        asked.append(address)
        done(next(findings) if address == "node" else comparison)

    nodes = SimpleNamespace(start_trial=start_trial, is_linked=bool, yardsticks=lambda _: ["other"])
    exams = Exams(nodes, lambda: now, Random(0))
    exams.begin("node")
    while exams.open and now < 5:
        now += TICK_S
        exams.tick()
    return asked


def test_a_node_that_knows_that_it_is_fit_costs_no_other_a_trial():
    assert asked_until_the_end([Finding.FAST], Finding.FAST) == ["node"]


@pytest.mark.parametrize("comparison", [Finding.UNSURE, Finding.SLOW])
def test_a_returning_node_passes_while_the_others_are_too_busy_to_be_compared(comparison):
    asked = asked_until_the_end([Finding.UNSURE, Finding.FAST], comparison)
    assert asked == ["node", "other", "node"]


def test_yardsticks_are_found_without_going_through_all_nodes(monkeypatch):
    looked_at = []
    monkeypatch.setattr(examined, "_runs_trials", lambda node: not looked_at.append(node))
    in_use = {f"n{number}": SimpleNamespace(heard_s=number) for number in range(1000)}
    nodes = examined.ExaminedNodes(in_use, ["gone", "n900", "n0"], (), lambda: 1000, print)
    others = nodes.yardsticks("n0")
    assert others[0] == "n900" and len(others) == examined.MAX_YARDSTICKS and "n0" not in others
    assert len(looked_at) < 100


UNEVEN_QUEUE = pytest.param(
    [0.005, 0.04], marks=pytest.mark.xfail(reason="K604", strict=True, raises=AssertionError)
)


@pytest.mark.parametrize("round_trips_s", [[0.002], [0.02], UNEVEN_QUEUE])
def test_a_healthy_node_passes_a_comparison(round_trips_s):
    now, echoes, answers, waits_s = 0.0, [], [], cycle(round_trips_s)
    link = SimpleNamespace(closed=False, send=len)
    channel = SimpleNamespace(link=link, echo=echoes.append, send=answers.append)
    Trials(lambda: now, None, SimpleNamespace(trials=0)).ask(channel, Trial(1, False, True, False))
    while echoes:
        now += next(waits_s)
        echoes.pop()()
    assert [answer.finding for answer in answers] == [Finding.FAST]
