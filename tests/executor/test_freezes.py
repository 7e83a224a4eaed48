"""A late heartbeat alone does not make a process frozen."""

import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from kvpact.executor.keeper.freezes import FreezeWatch
from kvpact.ipc.channel import HEARTBEAT_NS
from kvpact.timing import SUSPECT_S, TICK_S


@pytest.mark.parametrize(
    ("step", "is_frozen"),
    [("os.sched_yield()", False), ("time.sleep(0.005)", False), ("time.sleep(600)", True)],
    ids=["wants a core", "waits for the GIL", "stands still"],
)
def test_only_a_process_that_neither_runs_nor_wants_to_is_frozen(step, is_frozen):
    command = [sys.executable, "-c", f"import os, time; print(flush=True)\nwhile True: {step}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            watch = FreezeWatch(process.pid, SimpleNamespace(words={HEARTBEAT_NS: 0}))
            looks = range(round(2 * SUSPECT_S / TICK_S))
            assert any(watch.is_frozen() or time.sleep(TICK_S) for _ in looks) == is_frozen
        finally:
            process.kill()
