"""How this rank's past epochs ended, for processes that are still in doubt about them.

A rank can have two live processes, as when a frozen machine is replaced. So a later epoch shows
that the members of an earlier one have settled it only if the very same processes are in both.
"""

from kvpact.agreement.messages import Forgotten, Roster, Sealed

MAX_KEPT = 16


class Endings:
    def __init__(self, rank: int, incarnation: int) -> None:
        self._rank = rank
        self._incarnation = incarnation
        self._kept: dict[Roster, Sealed | Forgotten] = {}  # the oldest first
        self._forgotten_serial = -1  # tickets up to this one may have been used without a trace

    def get(self, roster: Roster) -> Sealed | Forgotten | None:
        return self._kept.get(roster)

    def add(self, roster: Roster, ending: Sealed | Forgotten) -> None:
        self._kept[roster] = ending
        if len(self._kept) > MAX_KEPT:
            oldest = next(iter(self._kept))
            del self._kept[oldest]
            incarnation, serial = oldest[self._rank]
            if incarnation == self._incarnation:
                self._forgotten_serial = serial

    def release(self, later: Roster) -> None:
        """Drop the epochs of which every member has offered a later ticket."""
        self._kept = {old: end for old, end in self._kept.items() if not _follows(later, old)}

    def may_have_forgotten(self, serial: int) -> bool:
        return serial <= self._forgotten_serial


def _follows(later: Roster, earlier: Roster) -> bool:
    return all(
        new[0] == old[0] and new[1] > old[1] for new, old in zip(later, earlier, strict=True)
    )
