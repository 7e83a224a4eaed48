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

    def outvoted_s(self, call):
        """By how much wrong dates may have misled this call. Promise 9 holds while most of its
        machines are right: the nodes' and its own. One wrong machine of two misleads nobody."""
        if len(self.errors_s()) < 2:
            return 0.0
        errors_s = self.errors_s(call.began_s, call.ended_s)
        nodes = [errors_s.get(node.host, 0.0) for node in call.replica.world.nodes]
        votes_s = [*nodes, max(errors_s.get(rank.host, 0.0) for rank in call.replica.ranks)]
        return sum(votes_s) if sum(map(bool, votes_s)) >= max(len(votes_s) / 2, 2) else 0.0

    def early_s(self, offload):
        """By which its writes may end early. They go by the earliest of the dates that agree."""
        errors_s = self.errors_s().values()
        return max(self.outvoted_s(offload), min(max(errors_s, default=0.0), AGREED_S))

    def doubt_s(self, call, has_three_votes):
        """How far the store date of this call may be from the true one. One wrong machine of
        three is outvoted, once its error is known."""
        from_s, to_s = call.began_s - NOTICE_S, call.ended_s
        errors_s = self.errors_s(from_s, to_s).values()
        is_news = any(from_s <= each.over_s and each.at_s <= to_s for each in self._changes)
        is_outvoted = has_three_votes and len(errors_s) == 1 and not is_news
        return 0.0 if is_outvoted else sum(errors_s)
