"""Proof that etcd has not been restored: one of its processes has run ever since it was current.

A restore takes a new process. So nodes that hold a lease list, in etcd, the processes that they
find running. A restored etcd lists only processes that have ended, or that have lost their peers.
Old keys can also be written into a running etcd. That gives each a new revision, so the list
names the revision of a key that is never written again.
Pure: no I/O and no clock.
"""

from collections.abc import Callable
from math import inf

from kvpact.membership.registry import ANCHOR, MAP, PROCESSES, Change, Snapshot
from kvpact.membership.timing import HURRIED_ROUND_S, LEASE_S

MAX_LISTED = 16
FIRST_LOOKS = 5  # in quick succession, one for each member that an etcd is likely to have

Look = Callable[[Callable[[str], None]], None]
"""Returns at once. Later, from any thread, it names the process of another member each time. The
name is empty unless that member has a leader."""


class Continuity:
    def __init__(self) -> None:
        self._running: dict[str, tuple[float, float]] = {}  # between when and when it was seen so
        self._looks, self._looked_s, self._under_way = 0, -inf, False

    def hurry(self) -> None:
        """After a break, in which etcd may have restarted, and while proof is wanted."""
        self._looks = 0

    def look(self, look: Look, clock: Callable[[], float]) -> None:
        began_s = clock()

        def found(process: str) -> None:
            if process:
                others = [item for item in self._running.items() if item[0] != process]
                self._running = dict([*others, (process, (began_s, clock()))][-MAX_LISTED:])
            self._under_way = False

        gap_s = HURRIED_ROUND_S if self._looks < FIRST_LOOKS else LEASE_S
        if began_s > self._looked_s + gap_s and not self._under_way:
            self._looks, self._looked_s, self._under_way = self._looks + 1, began_s, True
            look(found)

    def is_proved(self, snapshot: Snapshot, registered_s: float) -> bool:
        """Only a look since the node registered is sure to be about the etcd of this snapshot."""
        running = self._running if snapshot.listed_at == _anchor_revision(snapshot) else {}
        return any(running[name][0] >= registered_s for name in running.keys() & snapshot.processes)

    def listing(self, snapshot: Snapshot, asked_s: float) -> Change | None:
        """For a node that holds a lease by this whole snapshot. A process that it saw only after
        asking for that may be a restored etcd's."""
        seen = [name for name, (_, at_s) in self._running.items() if 0 < asked_s - at_s < LEASE_S]
        new = [name for name in seen if name not in snapshot.processes]
        is_outdated = snapshot.processes and snapshot.listed_at != _anchor_revision(snapshot)
        if snapshot.is_full or not (new or is_outdated):
            return None
        if ANCHOR not in snapshot.revisions:
            return Change(snapshot.unchanged(ANCHOR), {ANCHOR: b""})
        listed = " ".join([_anchor_revision(snapshot), *[*snapshot.processes, *new][-MAX_LISTED:]])
        return Change(snapshot.unchanged(MAP, ANCHOR, PROCESSES), {PROCESSES: listed.encode()})


def _anchor_revision(snapshot: Snapshot) -> str:
    return str(snapshot.revisions.get(ANCHOR, 0))
