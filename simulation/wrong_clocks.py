"""Wrong dates and frozen clocks: the faults, their record, and what promise 9 then allows."""

from math import inf
from typing import NamedTuple

AGREED_S = 1.0  # dates that are no further apart agree
NOTICE_S = 1.0  # for an executor to learn that a clock has changed
MOST_SLEW, SLEW_STEP_S = 1 / 12, 0.001  # chrony's fastest rate


def set_date(world, host, error_s):
    """In one step. That touches no operation."""
    world.network.ahead_s[host] = error_s + world.network.frozen_s[host]
    _note(world, host, 0)


def slew(world, host, seconds):
    """For so long its date and its uptime run as fast as NTP can make them."""
    steps = int(seconds * MOST_SLEW / SLEW_STEP_S)
    _note(world, host, seconds, gain_s=steps * SLEW_STEP_S)
    for step in range(steps):
        world.clock.after(seconds * step / steps, world.network.slew, host, SLEW_STEP_S)


def hold_clocks(world, host, seconds):
    """Of a machine that is paused for so long."""
    world.network.frozen_s[host] += seconds
    _note(world, host, seconds)


def _note(world, host, seconds, gain_s=0):
    network, now = world.network, world.clock.now
    error_s = network.ahead_s[host] - network.frozen_s[host] + gain_s
    world.clock.note("FAULT", host, f"has a date {error_s:+.3f} s off from {now + seconds:.4f} s")
    world.history.clocks.note(host, now, now + seconds, error_s)


class _Change(NamedTuple):
    host: str
    at_s: float
    over_s: float  # a frozen machine's clocks fall behind until then
    error_s: float  # of its date, from then on


class WrongClocks:
    def __init__(self):
        self.timer_lag_s = 0.0  # at most, of any node: the time that freezes and reboots have cost
        self._changes = []

    def note(self, host, at_s, over_s, error_s):
        self._changes.append(_Change(host, at_s, over_s, error_s))

    def errors_s(self, from_s=-inf, to_s=inf):
        """By machine whose date was wrong in this time: by how much at most."""
        latest, errors_s = {}, {}
        for change in self._changes:
            if change.over_s < from_s:
                latest[change.host] = change
        during = [each for each in self._changes if from_s <= each.over_s and each.at_s <= to_s]
        for change in [*latest.values(), *during]:
            if abs(change.error_s) > errors_s.get(change.host, 1e-6):
                errors_s[change.host] = abs(change.error_s)
        return errors_s

    @property
    def late_s(self):
        """By which any write may be served late: only if two machines were wrong at once."""
        moments_s = {change.over_s for change in self._changes}
        all_errors_s = [self.errors_s(at_s, at_s).values() for at_s in moments_s]
        return max((sum(errors_s) for errors_s in all_errors_s if len(errors_s) > 1), default=0.0)

    @property
    def early_s(self):
        """By which any may end early. A write goes by the earlier of two dates that agree."""
        return max(self.late_s, min(max(self.errors_s().values(), default=0.0), AGREED_S))

    def doubt_s(self, call, has_three_votes):
        """How far the store date of this call may be from the true one. One wrong machine of
        three is outvoted, once its error is known."""
        from_s, to_s = call.began_s - NOTICE_S, call.ended_s
        errors_s = self.errors_s(from_s, to_s).values()
        is_news = any(from_s <= each.over_s and each.at_s <= to_s for each in self._changes)
        is_outvoted = has_three_votes and len(errors_s) == 1 and not is_news
        return 0.0 if is_outvoted else sum(errors_s)
