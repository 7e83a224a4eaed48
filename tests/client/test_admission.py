"""The leader's admission, in front of a store that serves one operation at a time."""

from collections import deque
from random import Random

import pytest

from kvpact.executor.admission import Admission

POOL, BLOCKS, SERVICE_S, STEP_S = 512, 8, 0.01, 0.001


class Model:
    def __init__(self, seed=0, starved=False):
        self.rng, self.starved, self.now = Random(seed), starved, 0.0
        self.silent = set()  # operations that wait for a paused node
        self.admission = Admission(POOL, lambda handle: handle not in self.silent)
        self.queues = {True: deque(), False: deque()}  # by whether they are reloads
        self.handles, self.busy_s, self.serving, self.turn = iter(range(10**9)), 0.0, None, 0

    def offer(self, reload, silent=False):
        handle = next(self.handles)
        admitted = self.admission.admit(handle, reload, BLOCKS, self.now)
        if admitted and silent:
            self.silent.add(handle)
        elif admitted:
            self.queues[reload].append((handle, reload, self.now))
        return admitted

    def run(self, load, seconds, silent_share=0.0):
        """Returns how many were shed, and each served operation's kind and wait."""
        shed, served = 0, []
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            if self.rng.random() < load * self.admission.welcome * STEP_S / SERVICE_S:
                silent = self.rng.random() < silent_share
                shed += not self.offer(self.rng.random() < 0.3, silent)
            if self.serving and self.now >= self.busy_s - 1e-9:
                handle, reload, since_s = self.serving
                self.admission.ended(handle, BLOCKS, self.now)
                served.append((reload, self.now - since_s))
                self.serving = None
            if not self.serving and (waiting := [q for q in self.queues.values() if q]):
                self.turn += 1
                self.serving = waiting[self.turn % len(waiting)].popleft()
                self.busy_s = self.now + SERVICE_S
            for handle in self.admission.review(self.now, self.starved):
                shed += 1
                self.admission.ended(handle, 0, self.now)
                for kind, queue in self.queues.items():
                    self.queues[kind] = deque(op for op in queue if op[0] != handle)
        return shed, served


@pytest.mark.parametrize("seed", range(5))
def test_a_load_that_the_store_carries_is_never_shed(seed):
    assert Model(seed).run(0.8, 20)[0] == 0


def test_a_burst_that_fills_the_pool_is_served_whole_among_other_work():
    model = Model()
    model.run(0.3, 1)
    assert all(model.offer(reload=False) for _ in range(POOL // BLOCKS))
    shed, served = model.run(0.3, 3)
    assert shed == 0 and len(served) > POOL // BLOCKS


def test_operations_that_wait_for_a_silent_node_are_no_overload():
    model = Model()
    model.run(0.8, 1)
    assert model.run(0.8, 0.5, silent_share=0.5)[0] == 0


def test_requests_are_turned_away_only_while_cores_are_short():
    model = Model(starved=True)
    model.run(10, 2)
    assert model.admission.welcome < 0.2
    model.starved = False
    model.run(10, 3)
    assert (model.admission.welcome, model.admission.overloaded) == (1, True)


@pytest.mark.parametrize("starved", [False, True])
@pytest.mark.parametrize("load", [3, 10])
@pytest.mark.parametrize("seed", range(3))
def test_overload_keeps_the_store_busy_and_waits_short_and_then_ends(seed, load, starved):
    model = Model(seed, starved)
    model.run(0.8, 2)
    model.run(load, 1)
    _, served = model.run(load, 4)
    assert model.admission.pressure == 1
    assert (model.admission.welcome < 1) == starved
    assert len(served) > 0.9 * 4 / SERVICE_S
    assert max(wait_s for _, wait_s in served) < 12 * SERVICE_S
    assert 0.1 < sum(not reload for reload, _ in served) / len(served) < 0.76
    model.run(0.8, 2)
    assert model.run(0.8, 2)[0] == 0 and model.admission.welcome == 1
