"""The bench's own meter times calls, and the rule `blocked` judges what it records."""

import json
import os
import resource
import subprocess
import sys
import time

import pytest

from kvpact.harness.checks.liveness import SHARED_CORE_LIMIT_US
from kvpact.harness.history import tables as t
from kvpact.harness.load.meter import CALL_LIMIT_US, TICK_CLOCK, Clock, Meter, stalled_ns


def compute(seconds, step=lambda: sum(range(10_000))):
    """By both clocks, since a hypervisor may really take the core meanwhile. Ticks come first: on a
    busy core, a thread that keeps reading its CPU time is preempted before each of them."""
    until_s, ticks_s = time.thread_time() + seconds, time.clock_gettime(TICK_CLOCK) + seconds
    while time.clock_gettime(TICK_CLOCK) < ticks_s or time.thread_time() < until_s:
        step()


def compute_in_the_kernel(seconds):
    compute(seconds, lambda: os.urandom(64 << 10))


def broken_by(story, call, work):
    class Recorder:
        def add(self, *row):
            story.add((0, 0), *row)

    meter = Meter(Recorder(), Clock(time.monotonic_ns()), {})
    meter.start()
    work()
    meter.stop(call)
    return story.broken()


@pytest.mark.parametrize("work", [compute, compute_in_the_kernel, time.sleep])
@pytest.mark.parametrize("call", [t.SUBMIT, t.POLL])
@pytest.mark.parametrize("own_cores", [False, True])
def test_a_call_that_is_just_over_the_limit_is_caught(story, own_cores, call, work):
    story.change_plan(own_cores=own_cores)
    limit_us = CALL_LIMIT_US if own_cores else SHARED_CORE_LIMIT_US
    assert broken_by(story, call, lambda: work((limit_us + 500) / 1e6)) == {"blocked"}


@pytest.mark.parametrize(("own_s", "expected"), [(0.002, set()), (0.101, {"blocked"})])
def test_time_that_a_hypervisor_takes_is_not_the_calls_own(story, monkeypatch, own_s, expected):
    usage = resource.getrusage(resource.RUSAGE_THREAD)  # each real preemption would add a tick
    monkeypatch.setattr(resource, "getrusage", lambda _: usage)

    def work():
        compute(own_s)
        cpu_ns = time.thread_time_ns
        monkeypatch.setattr(time, "thread_time_ns", lambda: cpu_ns() + 200_000_000)

    assert broken_by(story, t.SUBMIT, work) == expected


def test_a_call_that_is_preempted_before_each_tick_has_no_excuse():
    tick_ns = round(time.clock_getres(TICK_CLOCK) * 1e9)
    assert stalled_ns(100 * tick_ns, ticked_ns=0, switches=99) == 0


PLANTED = """import sys, time
if "kvpact.harness.load.rank" in sys.orig_argv:
    from kvpact import Executor
    from kvpact.harness.load.meter import TICK_CLOCK
    real, now = Executor.{0}, lambda: time.clock_gettime(TICK_CLOCK)
    def slow_once(*arguments, **options):
        Executor.{0}, until_s = real, (time.thread_time() + 0.105, now() + 0.105)
        while now() < until_s[1] or time.thread_time() < until_s[0]: sum(range(10_000))
        return real(*arguments, **options)
    Executor.{0} = slow_once
"""


@pytest.mark.slow
@pytest.mark.cores(2)
@pytest.mark.parametrize(("method", "call"), [("match", "submit"), ("poll", "poll")])
def test_a_bench_catches_one_slow_call(tmp_path, method, call):
    (tmp_path / "sitecustomize.py").write_text(PLANTED.format(method))
    shape = "--replicas 1 --ranks 1 --store-nodes 1 --capacity 64MiB --slice-bytes 5000 --seconds 3"
    command = [sys.executable, "-m", "kvpact", "bench", "--json", *shape.split()]
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, env=environment).stdout)
    assert any(f"a {call} computed" in each for each in report["checks"]["blocked"]["examples"])
