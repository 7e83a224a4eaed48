"""Measures whether a test's cores stood still, which promise 7 counts as a fault.

A probe on each core does nothing but wake up, so only the machine can delay it. A process that
hangs, or that the test pauses, is no stall. As a program, this is one probe.
"""

import json
import os
import select
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager

STALL_S = 0.8  # promise 7's "about a second": the shortest silence that kvpact takes for a fault
NOTED_S = 0.1  # shorter ones are not even noted
TICK_S = 0.02
SKIPPED = "stalled:"  # CI counts the skips whose reason begins so


class Stalls(ExitStack):
    """The fixture `stalls`. It never repeats a call, and never excuses an exception."""

    def __init__(self):
        super().__init__()
        self.probes = []
        for core in os.sched_getaffinity(0):
            command = [sys.executable, "-I", "-S", __file__]
            probe = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.probes.append(self.enter_context(probe))
            self.callback(probe.kill)  # a process that the test has forked may hold its input
            os.sched_setaffinity(probe.pid, [core])
        self._seen()  # a probe that is still starting would miss a stall

    @contextmanager
    def watch(self):
        """Put one call in it. Then assert that no answer is wrong, and last `expect` success."""
        call = Call(self, time.monotonic())
        yield call
        call.ended_s = time.monotonic()

    def ok(self, function, *arguments, **options):
        """Makes a call that must be `ok` for every block, and returns its completion. For a reload,
        use `watch`: a skip here would leave the bytes of its other blocks unchecked."""
        with self.watch() as call:
            done = function(*arguments, **options)
        call.expect(all(done.ok), done)
        return done

    def longest_s(self, began_s, ended_s):
        """Of the stalls that overlap this time."""
        overlapping = (
            end - start for start, end in self._seen() if start < ended_s and end > began_s
        )
        return max(overlapping, default=0)

    def _seen(self):
        """Waits for every probe, so a stall that still lasts is counted."""
        for probe in self.probes:
            os.write(probe.stdin.fileno(), b"?")
        return [stall for probe in self.probes for stall in json.loads(probe.stdout.readline())]


class Call:
    def __init__(self, stalls, began_s):
        self._stalls, self.began_s, self.ended_s = stalls, began_s, None

    @property
    def seconds(self):
        return self.ended_s - self.began_s

    def expect(self, succeeded, about=""):
        """Asserts what holds only without a fault: a hit, a `stored`, or an answer in time."""
        __tracebackhide__ = True
        if not succeeded:
            stall_s = self.skip_if_stalled(STALL_S)
            raise AssertionError(f"{about} (the longest stall was {stall_s:.2f} s)")

    def skip_if_stalled(self, least_s):
        """For an open bug that has not shown, and that a stall of this length can hide."""
        import pytest  # a probe has only the standard library

        stall_s = self._stalls.longest_s(self.began_s, self.ended_s)
        if stall_s >= least_s:
            pytest.skip(f"{SKIPPED} a core stood still for {stall_s:.2f} s during the call")
        return stall_s


def probe():
    seen, woke_s = [], time.monotonic()
    while True:
        asked = select.select([0], [], [], TICK_S)[0]
        due_s, woke_s = woke_s + TICK_S, time.monotonic()
        if woke_s - due_s > NOTED_S:
            seen.append((due_s, woke_s))
        if asked:
            if not os.read(0, 1):
                return
            print(json.dumps(seen), flush=True)


if __name__ == "__main__":
    probe()
