"""Simulated time, and the one source of randomness of a run."""

from heapq import heappop, heappush
from itertools import count
from random import Random


class Clock:
    def __init__(self, seed, trace=None, given=None):
        self.now = 0.0
        self.rng = Random(seed)
        self._seed = seed
        self.trace = trace
        self.unused = set(given or ())  # names that were given, and that nothing has drawn
        self._given = given or {}
        self._timers = []
        self._order = count()

    def at(self, when_s, action, *args):
        heappush(self._timers, (when_s, next(self._order), action, args))

    def after(self, delay_s, action, *args):
        heappush(self._timers, (self.now + delay_s, next(self._order), action, args))

    def run(self, until_s):
        timers = self._timers
        while timers and timers[0][0] <= until_s:
            self.now, _, action, args = heappop(timers)
            action(*args)
        self.now = until_s

    def step(self):
        self.now, _, action, args = heappop(self._timers)
        action(*args)

    def draw(self, name, options, weights=None):
        """One of the options, unless the run was given a value of this name."""
        [drawn] = self.rng.choices(options, weights)
        return self.given(name, drawn)

    def apart(self, name):
        """A source of randomness whose draws leave those of the rest of the run as they are."""
        return Random(f"{name} {self._seed}")

    def given(self, name, otherwise):
        self.unused.discard(name)
        return self._given.get(name, otherwise)

    def prefer(self, values):
        """Later draws of these names have these values, unless the run was given others."""
        self._given = values | self._given

    def chance(self, probability):
        return self.rng.random() < probability

    def note(self, who, *what):
        if self.trace:
            self.trace(" ".join(map(str, (f"{self.now:9.4f}", who, *what))))
