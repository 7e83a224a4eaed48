"""A process that can be paused, or killed between any two function calls."""

import mmap
import sys
from collections import deque
from inspect import CO_GENERATOR
from math import inf
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import kvpact
from kvpact import crashpoints
from kvpact.timing import MAX_STEP_S

WAKE_S = 0.0005  # input that comes within this time may share a turn
MAX_TURN_S = 0.005  # of work, where reading costs time
MIN_SLEEP_S = 0.00001
MAX_TURNS_WITHOUT_SLEEP = 10_000

_SHIPPED = str(Path(kvpact.__file__).parent)


class Region(NamedTuple):
    """Memory with no file behind it, which simulated links do not need."""

    view: memoryview


def new_region(size):
    return Region(memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE)))


class Bell:
    def __init__(self, on_ring=None):
        self.rung = False
        self.on_ring = on_ring
        self.waiter = None  # is called at the next ring

    def ring(self):
        self.rung = True
        if self.waiter:
            self.waiter()
        if self.on_ring:
            self.on_ring()

    def clear(self):
        self.rung = False

    def close(self):
        self.on_ring = None


class _Died(BaseException):
    """Unwinds the turn in which a process dies."""


class Process:
    """The event loop (`kvpact.net.links.EventLoop`) of an executor or a node."""

    def __init__(self, clock, host):
        self.clock = clock
        self.host = host
        self.now = 0.0
        self.before_sleep = []
        self.alive = True
        self.died_s = inf
        self.turned_s = -inf  # when it last read its input
        self.heard_s = {}  # by host, when the last frame that it has read from there was sent
        self.paused_until_s = 0.0
        self.links = {}  # the open ones, as an ordered set
        self.doom = None  # where to die (a crash point or a count of calls), and who kills
        self.frame_cost_s = 0.0  # of its one core, to read a frame
        self.frames_read = 0
        self.has_unread = False  # input that this turn has no time for
        self.ran_s = self.waited_s = 0.0  # on a core and for one, while it was starved
        self._turn_s, self._share = 0.0, 1.0
        self._has_core = False
        self._inbox = deque()
        self._woke_s = clock.now
        self._due_s = self._timer_s = inf
        self._sleepless = 0

    def turn(self):
        """Act on the input so far. Returns how long the process may sleep."""
        raise NotImplementedError

    def flush(self):
        while self.before_sleep:
            calls, self.before_sleep = self.before_sleep, []
            for call in calls:
                call()

    def post(self, action, *args):
        if not self._inbox:
            self.clock.after(self.clock.rng.random() * WAKE_S, self._wake)
        self._inbox.append((action, args))

    call_from_thread = post

    def rouse(self):
        """Have a turn soon."""
        self.post(tuple)

    def pause(self, seconds):
        self.paused_until_s = max(self.paused_until_s, self.clock.now + seconds)

    def starve(self, turn_s, share):
        """Each turn takes about so much CPU time, and the process gets that share of a core."""
        self._turn_s, self._share = turn_s, share

    @property
    def wants_more_cpu(self):
        return self._share < 1 or self.has_unread

    def kill(self, silent_s=0.0):
        """Peers notice after `silent_s`. What is still on its way may be lost."""
        self.alive, self.died_s = False, min(self.died_s, self.clock.now)
        for link in list(self.links):
            link.shut(lossy=self.clock.chance(0.5), silent_s=silent_s)

    def _ring(self):
        if self._timer_s != self.clock.now:
            return
        self._timer_s = inf
        if self._due_s > self.clock.now:
            self._set_timer()
        elif not self._inbox:
            self._inbox.append((tuple, ()))
            self._wake()

    def _set_timer(self):
        if self._due_s < self._timer_s:
            self._timer_s = self._due_s
            self.clock.at(self._due_s, self._ring)

    def _wake(self):
        clock = self.clock
        if not self.alive:
            return
        if clock.now < self.paused_until_s:
            clock.at(self.paused_until_s, self._wake)
            return
        if self._share < 1 and not self._has_core:
            self._wait_for_a_core()
            return
        self._has_core = False
        self.now += min(clock.now - self._woke_s, MAX_STEP_S)
        self._woke_s = self.turned_s = clock.now
        sleep_s = self._run_doomed() if self.doom else self._run()
        if self.alive:
            self._sleepless = 0 if sleep_s > MIN_SLEEP_S else self._sleepless + 1
            assert self._sleepless < MAX_TURNS_WITHOUT_SLEEP, f"{self.host} spins"
            self._due_s = clock.now + max(sleep_s, MIN_SLEEP_S)
            self._set_timer()

    def _wait_for_a_core(self):
        cpu_s = self._turn_s * self.clock.rng.uniform(0.5, 1.5)
        self.ran_s += cpu_s
        self.waited_s += cpu_s / self._share - cpu_s
        self._has_core = True
        self.clock.after(cpu_s / self._share, self._wake)

    def _run(self):
        batch, self._inbox, self.frames_read = self._inbox, deque(), 0
        while batch and self.frames_read * self.frame_cost_s < MAX_TURN_S:
            action, args = batch.popleft()
            action(*args)
        self.has_unread = bool(batch)
        sleep_s = self.turn()
        self.flush()
        if self.frame_cost_s:
            self.pause(self.frames_read * self.frame_cost_s)
        if batch:
            self.rouse()
            batch += self._inbox
            self._inbox = batch
        return sleep_s

    def _run_doomed(self):
        where, kill = self.doom
        try:
            if isinstance(where, str):
                return self._run_to_crash_point(where)
            return self._run_counting_calls(where, kill)
        except _Died:
            self.doom = None
            kill()
            return inf

    def _run_to_crash_point(self, where):
        def reach(point):
            if point == where:
                raise _Died

        with patch.multiple(crashpoints, reach=reach, armed={where: []}):
            return self._run()

    def _run_counting_calls(self, left, kill):
        def count(frame, event, _):
            nonlocal left
            if event == "call" and frame.f_code.co_filename.startswith(_SHIPPED):
                # Not in code that may be running only because something is being freed.
                code = frame.f_code
                left -= not (code.co_flags & CO_GENERATOR or code.co_name == "__del__")
                if not left:
                    raise _Died

        sys.setprofile(count)
        try:
            return self._run()
        finally:
            sys.setprofile(None)
            self.doom = (left, kill)
