"""Notices that the node's machine may have been put back from a snapshot. Pure.

Its clock has then lost the snapshot's age, so each caller's date has a greater *lead* over it than
before. The node remembers the leads that it has met. A new one that is REWIND_S above the nearest
below makes it *suspect* the plain keys that it has so far, and those miss.

A new caller whose date is wrong looks the same. So the suspicion ends if a lead from before it is
still there. Only a date that is known to be fresh shows that, since a delay lowers a lead. And a
low lead is remembered only from such a date, or any shorter delay would look like lost time.

All dates may also have been set forward. That moves no machine's own clock, so the node remembers
the leads of those too. One that is still there vouches for its date, and ends a suspicion.

Either shows only that no time was lost since it was first met, which may be after the snapshot. So
it dates the new lead back to then, and that lead is still held against the earlier ones.
"""

from collections.abc import Callable
from math import inf

from msgspec import Struct

from kvpact.timing import REWIND_S, SUSPECT_S

MAX_LEADS = 64
MAX_MACHINES = 4096
PROMPT_MACHINES = 32  # a later one is not worth a save of its own, as one may be enough


class Lead(Struct, array_like=True):
    lead_s: float
    since_s: float  # when it was first met, or the one that vouches for it
    is_suspect: bool = False


class Leads(Struct):
    met: list[Lead] = []  # the one met last is last
    machines: dict[str, Lead] = {}  # of their own clocks
    condemned_s: float = 0.0  # `since_s` of the last suspect one that has been forgotten


class Rewinds:
    def __init__(self, leads: Leads, save: Callable[[Leads], None] = lambda _: None) -> None:
        self._leads, self._save = leads, save
        self.suspected_s = self._latest_suspicion()  # plain keys from before this are; or 0
        self.raised_s = self.suspected_s  # when the latest one began, however far it is dated back

    def may_be_held_up(self, lead_s: float) -> bool:
        """Whether it is a new lead that would raise no suspicion, and is below a known one."""
        is_low = any(lead.lead_s > lead_s for lead in self._leads.met)
        return is_low and not self._alike(lead_s) and not self._is_far_ahead(lead_s, inf)

    def note(self, lead_s: float, now: float, vouched_s: float = inf) -> bool:
        """True if it raises a suspicion."""
        leads, met = self._leads, self._leads.met
        if alike := self._alike(lead_s):
            met.remove(alike[0])
            met.append(alike[0])
            return False
        new = Lead(lead_s, min(now, vouched_s))
        new.is_suspect = self._is_far_ahead(lead_s, before_s=vouched_s)
        met.append(new)
        if new.is_suspect:
            self.raised_s = now
        if len(met) > MAX_LEADS and (forgotten := met.pop(0)).is_suspect:
            leads.condemned_s = max(leads.condemned_s, forgotten.since_s)
        self._changed()
        return new.is_suspect

    def note_machine(self, machine: str, lead_s: float, date_lead_s: float, now: float) -> None:
        """Its leads must be fresh. A new one vouches for as long as its date does."""
        if self.machine_since_s(machine, lead_s) == inf:
            machines, since_s = self._leads.machines, min(now, self.since_s(date_lead_s))
            if (known := machines.get(machine)) and lead_s > known.lead_s:
                was_brief = lead_s - known.lead_s < REWIND_S - SUSPECT_S  # the node's freeze
                since_s = known.since_s if was_brief else now
            machines[machine] = Lead(lead_s, since_s)
            if len(machines) > MAX_MACHINES:
                del machines[next(iter(machines))]
            if len(machines) <= PROMPT_MACHINES:
                self._changed()

    def since_s(self, lead_s: float) -> float:
        """Since when a date has had that lead; or `inf`."""
        return min([lead.since_s for lead in self._alike(lead_s)], default=inf)

    def machine_since_s(self, machine: str, lead_s: float) -> float:
        known = self._leads.machines.get(machine)
        return known.since_s if known and abs(known.lead_s - lead_s) < REWIND_S / 2 else inf

    def would_clear(self, since_s: float, read_after_s: float) -> list[Lead]:
        """The suspicions that a lead of that age would date back, if surely read after then."""
        suspects = [lead for lead in self._leads.met if lead.is_suspect]
        return [lead for lead in suspects if since_s < lead.since_s <= read_after_s]

    def confirm(self, since_s: float, read_after_s: float, now: float) -> None:
        if now - read_after_s < SUSPECT_S and (cleared := self.would_clear(since_s, read_after_s)):
            for lead in cleared:
                lead.since_s, lead.is_suspect = since_s, self._is_far_ahead(lead.lead_s, since_s)
            self._changed()

    def _is_far_ahead(self, lead_s: float, before_s: float) -> bool:
        """Of the nearest lead below it, among those from before then."""
        earlier_s = [lead.lead_s for lead in self._leads.met if lead.since_s < before_s]
        return lead_s - max([s for s in earlier_s if s < lead_s], default=lead_s) >= REWIND_S

    def _alike(self, lead_s: float) -> list[Lead]:
        return [lead for lead in self._leads.met if abs(lead.lead_s - lead_s) < SUSPECT_S]

    def _latest_suspicion(self) -> float:
        suspects_s = [lead.since_s for lead in self._leads.met if lead.is_suspect]
        return max([self._leads.condemned_s, *suspects_s])

    def _changed(self) -> None:
        self.suspected_s = self._latest_suspicion()
        self._save(self._leads)
