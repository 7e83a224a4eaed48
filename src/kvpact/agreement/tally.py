"""The leader's count of votes.

A rank votes once on an operation and a tally is thrown away when it closes, so the only positive
entry an operation can get is its first.
"""

from collections import deque
from dataclasses import dataclass, field
from itertools import takewhile
from operator import lt

from kvpact import codes
from kvpact.agreement.messages import (
    NO_ID,
    SERIES,
    STAMP_BYTES,
    Entry,
    Operation,
    Vote,
)

# The leader hears of calls a little after they are made, so a rank that seems just in time may be
# too late. It is let in, but its own waits must not take its peers past the promised 2 s.
BORDERLINE_SHARE = 0.9  # of the peer timeout
BORDERLINE_GRACE_S = 0.8  # after that timeout, less the time that messages spend in transit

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
        self._size = size
        self._peer_timeout_s = peer_timeout_s
        self.open: dict[Operation, _Count] = {}
        # By rank and series, as last reported.
        self.seen = [[NO_ID] * SERIES for _ in range(size)]
        self.floors = [[NO_ID] * SERIES for _ in range(size)]
        # For each series, the highest id that any rank had taken: lately, and a peer timeout ago.
        self._furthest: deque[tuple[float, list[int]]] = deque()
        self._overdue = [NO_ID] * SERIES
        # A deadline, and for each series the ids that it is for: above the first, up to the second.
        self._borderline: deque[tuple[float, list[int], list[int]]] = deque()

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
        votes = list(count.votes.values())
        verdict = combine(votes)
        plan = max(v.plan for v in votes) if codes.any_yes(verdict) else b""
        return Entry(vote.operation, verdict, plan)

    def close_hopeless(self, now: float, transit_s: float = 0.0) -> list[Entry]:
        """Fail what a rank has skipped or is late for. One that is at work may take its time."""
        furthest = [max(ids) for ids in zip(*self.seen, strict=True)]
        if furthest != (self._furthest[-1][1] if self._furthest else self._overdue):
            self._furthest.append((now, furthest))
        self._note_borderline(now + transit_s / 2)
        while self._furthest and now - self._furthest[0][0] > self._peer_timeout_s:
            self._overdue = self._furthest.popleft()[1]
        entries = [
            Entry(operation, codes.whole(code))
            for operation, count in self.open.items()
            if (code := self._obstacle(operation, count, now))
        ]
        for entry in entries:
            del self.open[entry.operation]
        while self._borderline and now + transit_s >= self._borderline[0][0]:
            _, lows, highs = self._borderline.popleft()
            for operation in [(s, i) for s, i in self.open if lows[s] < i <= highs[s]]:
                del self.open[operation]
                entries.append(Entry(operation, codes.whole(codes.PEER_LATE)))
        return entries

    def _note_borderline(self, now: float) -> None:
        since_s = now - BORDERLINE_SHARE * self._peer_timeout_s
        if old := list(takewhile(lambda entry: entry[0] < since_s, self._furthest)):
            taken_s, highs = old[-1]
            lows = [min(ids) for ids in zip(*self.seen, strict=True)]
            if any(map(lt, lows, highs)):
                deadline_s = taken_s + self._peer_timeout_s + BORDERLINE_GRACE_S
                self._borderline.append((deadline_s, lows, highs))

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
