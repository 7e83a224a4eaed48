"""When a node goes to etcd, and whether it keeps a record there. Pure: no I/O and no clock.

etcd cannot bear the rounds of a thousand nodes. So in a large store only the editors and a few
nodes that can succeed them stay there. The editors poll the rest, and a node comes to etcd only
while the polls do not do for it. Nothing depends on which nodes stay: a member that has no record
and answers an editor counts as running in any store.
"""

from enum import Enum
from math import inf
from random import Random

from kvpact.cluster.map.registry import EDITORS, Snapshot
from kvpact.cluster.timing import ALIVE_TTL_S, VISIT_S, VISITOR_TTL_S

FEWEST_REGULARS = 8  # and up to twice as many. They come by chance, so hardly all from one rack
LOOKS_A_SECOND = 20  # of all nodes that are away, together


class Role(Enum):
    REGULAR = "reads etcd in every round"
    VISITOR = "reads it every few seconds, until it is polled"
    AWAY = "keeps no record, and looks now and then whether regulars are lacking"


def record_ttl_s(role: Role, snapshot: Snapshot) -> int:
    """A crowd makes etcd slow. If that cost the editors their records, it would never disperse."""
    return ALIVE_TTL_S if role is Role.REGULAR and not snapshot.is_crowded else VISITOR_TTL_S


class Attendance:
    def __init__(self, rng: Random) -> None:
        self.role = Role.REGULAR
        self._rng = rng
        self._due_s = -inf
        self._needed_s = inf  # when it goes, if it still has a reason then

    def is_due(self, has_reason: bool, now: float) -> bool:
        """Whatever gives one node a reason may give one to all, so each waits for a random time."""
        if not has_reason or self.role is not Role.AWAY:
            self._needed_s = inf
        elif self._needed_s == inf:
            self._needed_s = now + self._rng.uniform(0, VISIT_S)
        return now >= min(self._due_s, self._needed_s)

    def choose(self, snapshot: Snapshot, name: str, needs_record: bool) -> Role:
        is_first = name in sorted({*snapshot.records, name})[:EDITORS]
        room = FEWEST_REGULARS * (2 if self.role is Role.REGULAR else 1)
        if not snapshot.is_large or snapshot.live_count < room:
            self.role = Role.REGULAR
        elif is_first and (needs_record or name in snapshot.records):
            self.role = Role.REGULAR  # all take it for an editor
        else:
            self.role = Role.VISITOR if needs_record else Role.AWAY
        return self.role

    def note_round(self, members: int, now: float) -> None:
        """`members` is 0 if the round has failed, or has left something to do."""
        away_s = members / LOOKS_A_SECOND if self.role is Role.AWAY else 0
        gap_s = max(away_s, VISIT_S)
        self._needed_s = inf
        self._due_s = -inf
        if self.role is not Role.REGULAR:
            self._due_s = now + self._rng.uniform(VISIT_S / 2, 2 * gap_s - VISIT_S)
