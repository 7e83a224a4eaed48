"""The leader's count of votes.

A rank votes once on an operation and a tally is thrown away when it closes, so the only positive
entry an operation can get is its first.
"""

from collections import deque
from dataclasses import dataclass, field

from kvpact import codes
from kvpact.agreement.messages import (
    KINDS,
    NO_ID,
    SERIES,
    STAMP_BYTES,
    Entry,
    Operation,
    Vote,
)

_UNPROVEN = bytes.maketrans(codes.whole(codes.STAGED), codes.whole(codes.INCOMPLETE_WRITE))


def combine(votes: list[Vote]) -> bytes:
    """The verdict on each block, given every rank's vote."""
    first = votes[0]
    if any(v.digest != first.digest or len(v.codes) != len(first.codes) for v in votes):
        return codes.whole(codes.PEER_MISMATCH)
    distinct = {v.codes for v in votes}
    verdict = bytes(map(max, *distinct)) if len(distinct) > 1 else first.codes
    verdict = verdict.translate(_UNPROVEN)
    verdict = _require_equal(verdict, {v.stamps for v in votes if v.stamps}, codes.RIVAL_WRITE)
    for shard in sorted({v.shard for v in votes if v.checksums}):
        checksums = {v.checksums for v in votes if v.checksums and v.shard == shard}
        verdict = _require_equal(verdict, checksums, codes.PEER_MISMATCH)
    return verdict


def _require_equal(verdict: bytes, lists: set[bytes], otherwise: int) -> bytes:
    """Fail each block for which the ranks' lists, of one number a block, differ."""
    if len(lists) <= 1:
        return verdict

    def differ(block: int) -> bool:
        return len({s[block * STAMP_BYTES : (block + 1) * STAMP_BYTES] for s in lists}) > 1

    return bytes(
        otherwise if code <= codes.HIT and differ(i) else code for i, code in enumerate(verdict)
    )


@dataclass(slots=True)
class _Count:
    opened_s: float
    votes: dict[int, Vote] = field(default_factory=dict)


class Tally:
    def __init__(self, size: int, peer_timeout_s: float) -> None:
        self.met_s = 0.0  # the first vote on the latest call with an id that all ranks voted on
        self._size = size
        self._peer_timeout_s = peer_timeout_s
        self.open: dict[Operation, _Count] = {}
        # By rank and series, as last reported.
        self.seen = [[NO_ID] * SERIES for _ in range(size)]
        self.floors = [[NO_ID] * SERIES for _ in range(size)]
        # For each series, the highest id that any rank had taken: lately, and a peer timeout ago.
        self._furthest: deque[tuple[float, list[int]]] = deque()
        self._overdue = [NO_ID] * SERIES

    def add(self, rank: int, vote: Vote, now: float) -> Entry | None:
        if not codes.any_yes(vote.codes):
            self.open.pop(vote.operation, None)
            return Entry(vote.operation, vote.codes)
        count = self.open.get(vote.operation)
        if count is None:
            count = self.open[vote.operation] = _Count(now)
        count.votes[rank] = vote
        if len(count.votes) < self._size:
            overdue = vote.operation[1] <= self._overdue[vote.operation[0]]
            if not (overdue and (code := self._obstacle(vote.operation, count, now))):
                return None
            del self.open[vote.operation]
            return Entry(vote.operation, codes.whole(code))
        del self.open[vote.operation]
        if vote.operation[0] < KINDS:
            self.met_s = max(self.met_s, count.opened_s)
        votes = list(count.votes.values())
        verdict = combine(votes)
        plan = max(v.plan for v in votes) if codes.any_yes(verdict) else b""
        return Entry(vote.operation, verdict, plan)

    def close_hopeless(self, now: float) -> list[Entry]:
        """Fail what a rank has skipped or is late for. One that is at work may take its time."""
        furthest = [max(ids) for ids in zip(*self.seen, strict=True)]
        if furthest != (self._furthest[-1][1] if self._furthest else self._overdue):
            self._furthest.append((now, furthest))
        while self._furthest and now - self._furthest[0][0] > self._peer_timeout_s:
            self._overdue = self._furthest.popleft()[1]
        entries = [
            Entry(operation, codes.whole(code))
            for operation, count in self.open.items()
            if (code := self._obstacle(operation, count, now))
        ]
        for entry in entries:
            del self.open[entry.operation]
        return entries

    def _obstacle(self, operation: Operation, count: _Count, now: float) -> int:
        series, op_id = operation
        overdue = op_id <= self._overdue[series] or now - count.opened_s > self._peer_timeout_s
        for rank in range(self._size):
            if rank in count.votes:
                continue
            if self.floors[rank][series] >= op_id:
                return codes.PEER_SKIPPED
            if overdue and self.seen[rank][series] < op_id:
                return codes.PEER_LATE
        return 0
