"""The leader's count of votes.

A member votes once on an operation and a tally is thrown away when it closes, so the only positive
entry an operation can get is its first.
"""

from collections import deque
from collections.abc import Container, Iterable
from functools import reduce
from operator import gt, xor

from kvpact.agreement.messages import (
    NO_ID,
    SERIES,
    STAMP_BYTES,
    Entry,
    Operation,
    Report,
    Vote,
)
from kvpact.protocol import codes

_UNPROVEN = bytes.maketrans(codes.whole(codes.STAGED), codes.whole(codes.INCOMPLETE_WRITE))


def combine(votes: list[Vote]) -> tuple[bytes, bytes]:
    """The verdict on each block and the write that it speaks of, given every member's vote."""
    first = votes[0]
    if len(votes) == 1 and not first.checksums:  # so there is nothing to compare
        return first.codes.translate(_UNPROVEN), first.stamps
    if any(v.digest != first.digest or len(v.codes) != len(first.codes) for v in votes):
        return codes.whole(codes.PEER_MISMATCH), b""
    distinct = {v.codes for v in votes}
    verdict = bytes(map(max, *distinct)) if len(distinct) > 1 else first.codes
    verdict = verdict.translate(_UNPROVEN)
    verdict, stamps = _name_writes(verdict, [v for v in votes if v.stamps])
    by_shard: dict[int, set[bytes]] = {}
    for vote in votes:
        for shard, checksums in vote.checksums:
            by_shard.setdefault(shard, set()).add(checksums)
    for lists in by_shard.values():
        verdict = _require_equal(verdict, lists)
    return verdict, stamps


def combine_details(verdict: bytes, votes: Iterable[Vote]) -> bytes:
    """Each is a node's word, so one member is enough. But only one whose code has become the
    verdict speaks of the agreed write."""
    told = [vote for vote in votes if vote.details and len(vote.codes) == len(verdict)]
    if len(told) < 2 and all(vote.codes == verdict for vote in told):
        return told[0].details if told else b""
    return b"".join(
        max([b"\0", *[vote.details[at : at + 1] for vote in told if vote.codes[at] == code]])
        for at, code in enumerate(verdict)
    )


def _name_writes(verdict: bytes, votes: list[Vote]) -> tuple[bytes, bytes]:
    """All members must name one write. But an offload's block is a hit once any member has met a
    stored write of it, and the slices that the others have staged are then dropped."""
    if len({v.stamps for v in votes}) <= 1:
        return verdict, votes[0].stamps if votes else b""
    named, stamps = bytearray(verdict), bytearray(STAMP_BYTES * len(verdict))
    for block, code in enumerate(verdict):
        if code <= codes.HIT:
            at = slice(block * STAMP_BYTES, (block + 1) * STAMP_BYTES)
            writes = {v.stamps[at] for v in votes if code in (codes.STORED, v.codes[block])}
            if len(writes) == 1:
                stamps[at] = writes.pop()
            else:
                named[block] = codes.RIVAL_WRITE
    return bytes(named), bytes(stamps)


def _require_equal(verdict: bytes, lists: set[bytes]) -> bytes:
    """Fail each block for which the members' lists, of one number a block, differ."""
    if len(lists) <= 1:
        return verdict

    def differ(block: int) -> bool:
        return len({s[block * STAMP_BYTES : (block + 1) * STAMP_BYTES] for s in lists}) > 1

    return bytes(
        codes.PEER_MISMATCH if code <= codes.HIT and differ(i) else code
        for i, code in enumerate(verdict)
    )


class Tally:
    """The peer timeout counts from when the first rank made a call, not from when the leader heard
    of it. Otherwise a rank that is too late could still be let in, and its own waits for the nodes
    would come on top of the time that its peers have already waited."""

    def __init__(self, size: int, peer_timeout_s: float) -> None:
        self._size = size
        self._peer_timeout_s = peer_timeout_s
        self.open: dict[Operation, dict[int, Vote]] = {}  # the votes so far, by member
        # By member and series, as last reported.
        self.seen = [[NO_ID] * SERIES for _ in range(size)]
        self._floors = [[NO_ID] * SERIES for _ in range(size)]
        # For each series, the highest id that any member had taken: lately, and a peer timeout ago.
        self._furthest: deque[tuple[float, list[int]]] = deque()
        self._overdue = [NO_ID] * SERIES
        # Stretches of ids that a member took too late: by series and last id, the id before them.
        self._late: dict[Operation, int] = {}

    def note_progress(self, member: int, report: Report, called_s: float, now: float) -> None:
        """The member took the ids that are new in its report between the two times."""
        before, seen = self.seen[member], report.seen
        self.seen[member], self._floors[member] = seen, report.floors
        if seen == before and not report.begun_ids:
            return
        self._age(now)
        if any(map(gt, self._overdue, before)):
            for series, last in enumerate(map(min, seen, self._overdue)):
                if last > before[series]:
                    first = self._late.pop((series, before[series]), before[series])
                    self._late[series, last] = min(first, self._late.get((series, last), first))
        furthest = self._furthest[-1][1] if self._furthest else self._overdue
        reached = list(map(max, seen, furthest))
        for series, op_id in report.begun_ids:
            reached[series] = max(reached[series], op_id)
        if reached != furthest:
            self._furthest.append((called_s, reached))

    def add(self, member: int, vote: Vote) -> Entry | None:
        operation = vote.operation
        if not codes.any_yes(vote.codes):
            self.open.pop(operation, None)
            return Entry(operation, vote.codes, digest=vote.digest, details=vote.details)
        votes = self.open.setdefault(operation, {})
        votes[member] = vote
        overdue = operation[1] <= self._overdue[operation[0]]
        if overdue and (code := self._obstacle(operation, votes)):
            del self.open[operation]
            return Entry(operation, codes.whole(code))
        if len(votes) < self._size:
            return None
        del self.open[operation]
        verdict, stamps = combine(list(votes.values()))
        details = combine_details(verdict, votes.values())
        if not codes.any_yes(verdict):
            return Entry(operation, verdict, details=details)
        plan = max(v.plan for v in votes.values())
        visit = reduce(xor, [v.draw for v in votes.values()]) if plan else 0
        return Entry(operation, verdict, plan, stamps=stamps, visit=visit, details=details)

    def close_hopeless(self, now: float) -> list[Entry]:
        """Fail what a member has skipped or is late for. One at work may take its time."""
        self._age(now)
        entries = [
            Entry(operation, codes.whole(code))
            for operation, votes in self.open.items()
            if (code := self._obstacle(operation, votes))
        ]
        for entry in entries:
            del self.open[entry.operation]
        for series, last in list(self._late):
            if all(floors[series] >= last for floors in self._floors):
                del self._late[series, last]
        return entries

    def close_skipped(self, member: int, unvoted: Container[Operation]) -> list[Entry]:
        """Fail what the member has gone past, and will not vote on. Its votes so far count."""
        seen = self.seen[member]
        skipped = [
            operation
            for operation, votes in self.open.items()
            if member not in votes
            and operation[1] <= seen[operation[0]]
            and operation not in unvoted
        ]
        for operation in skipped:
            del self.open[operation]
        return [Entry(operation, codes.whole(codes.PEER_SKIPPED)) for operation in skipped]

    def _age(self, now: float) -> None:
        while self._furthest and now - self._furthest[0][0] > self._peer_timeout_s:
            self._overdue = self._furthest.popleft()[1]

    def _obstacle(self, operation: Operation, votes: dict[int, Vote]) -> int:
        series, op_id = operation
        for member in range(self._size):
            if member in votes:
                continue
            if self._floors[member][series] >= op_id:
                return codes.PEER_SKIPPED
            if self.seen[member][series] < op_id <= self._overdue[series]:
                return codes.PEER_LATE
        late = (s == series and first < op_id <= last for (s, last), first in self._late.items())
        return codes.PEER_LATE if any(late) else 0
