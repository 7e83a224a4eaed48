"""The leader's pairing of calls that came without an id.

Calls with the same kind and keys are paired in the order made. That is right only while every rank
makes every such call, and a wrong pair could store slices of two writes as one block. So:

- A refusal takes its place in line, and fails the call that it is paired with.
- Each offer says how often its scheduler has made the call before. That count survives lost
  messages, executors and epochs, and calls whose counts differ are not paired.
- A positive verdict waits while some ranks have made the call more often than the others, since
  one of those may have skipped the earlier call and not be late for the later one. Without
  a label it also waits a while if they made the call unusually far apart: see `skew.py`.
- Once a call has failed without some rank, or counts have differed, these keys are in doubt. Their
  calls then fail at once, which lets a late rank catch up, until the ranks are seen to be level.
- A new call that comes after a long rest has nothing to catch up with, so its counts alone decide.

Doubt never touches calls with other keys or another label.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from kvpact import codes
from kvpact.agreement.messages import PAIRED_SERIES, Entry, Offer, Operation, Pairing
from kvpact.agreement.skew import NOISE_S, Skew
from kvpact.agreement.tally import BORDERLINE_GRACE_S, BORDERLINE_SHARE

OFFLOAD = 0  # the kind whose wrong pairing would mix two writes
PAUSES = 8  # that must agree to end a doubt
PAUSE_TO_SPREAD = 8
SAME_AGE = 0.5  # a count that has faded on some ranks only is younger there by about 1, or more
MAX_REMEMBERED = 1 << 14  # calls whose ranks are, or have been, out of step

_Call = tuple[int, bytes]  # the kind, and the digest of the keys
_T = TypeVar("_T")


@dataclass(slots=True)
class _Line:
    """One call's unpaired offers."""

    since_s: float  # since when some rank has been ahead of another
    queues: list[deque[tuple[Offer, float]]]  # by rank, with the time of arrival
    # Positive verdicts on earlier such calls. They wait for empty queues, and until `level_s`.
    held: dict[Operation, Entry] = field(default_factory=dict)
    level_s: float = 0.0
    overtaken: bool = False  # later calls were made by all while one of these was unusually late

    @property
    def oldest_s(self) -> float:
        return min((queue[0][1] for queue in self.queues if queue), default=self.since_s)


class _Doubt:
    """Watches the calls that fail, to learn the offsets: by how much each rank's count is ahead of
    rank 0's when all have made the same calls.

    The ranks seem level during a pause in these calls that is long beside the time between their
    last ones. That can be chance where calls come in bursts, so many pauses must agree.

    A rank that stays exactly one call behind also seems level, with another offset. So new offsets
    are believed only if a restart explains them, or for reads if all ranks met in some other
    operation during a pause. That is not enough for offloads, whose thread alone may be behind.
    """

    def __init__(
        self, size: int, timeout_s: float, offsets: list[int] | None, restarted: bool, reads: bool
    ) -> None:
        self.offsets: list[int] = []  # as the last pause showed them
        self._size = size
        self._timeout_s = timeout_s
        self._before = offsets  # if they were known before the doubt
        self._restarted = restarted
        self._reads = reads
        self._last: dict[int, tuple[Offer, float]] = {}  # by rank, since the last pause
        self._furthest = -1  # the most that any rank had made since the last opening
        self._evidence = 0
        self._met = False  # in a pause that showed these offsets
        self._since_s = 0.0  # of the first such pause

    def note(self, rank: int, offer: Offer, now: float) -> bool:
        """Whether the rank is the first to make this call."""
        self._last[rank] = (offer, now)
        furthest, self._furthest = self._furthest, max(self._furthest, _since_opening(offer))
        return self._furthest > furthest

    def ends(self, met_s: float, now: float) -> bool:
        """Whether the pause before a call that has come now settles it. `met_s` is when the latest
        operation that all ranks took part in began."""
        if len(self._last) < self._size:
            return False
        offers, times = zip(*(self._last[rank] for rank in range(self._size)), strict=True)
        pause_s, met = now - max(times), met_s > max(times)
        quiet = pause_s > self._timeout_s
        if not (quiet or met) and pause_s <= PAUSE_TO_SPREAD * (max(times) - min(times)):
            return False
        offsets, self._last = [offer.repeats - offers[0].repeats for offer in offers], {}
        if offsets != self.offsets or not self._evidence:
            self.offsets, self._evidence, self._met, self._since_s = offsets, 0, False, max(times)
        self._evidence += PAUSES // 2 if quiet else 1
        self._met |= met
        steady = self._evidence >= PAUSES and now - self._since_s > 2 * self._timeout_s
        if offsets == (self._before or _offsets_by_forgetting(offers)):
            return quiet or steady
        return steady and (self._restarted or (self._met and self._reads))


class Pairer:
    def __init__(self, size: int, peer_timeout_s: float, append: Callable[[Entry], None]) -> None:
        self.pairings: list[Pairing] = []  # not yet sent
        self.waiting: dict[_Call, _Line] = {}  # some ranks have made these, and some have not
        self.met_s = 0.0  # when the latest operation that all ranks took part in began
        self._size = size
        self._peer_timeout_s = peer_timeout_s
        self._append = append
        self._last_id = 0
        self._transit_s = 0.0  # as `expire` was last told
        self._skew = Skew(peer_timeout_s)
        self._undecided: dict[Operation, tuple[_Call, float]] = {}  # and when it was paired
        self._deadlines_s: dict[Operation, float] = {}  # of those that a rank was nearly late for
        self._doubts: OrderedDict[_Call, _Doubt] = OrderedDict()
        # By how much each rank's count is ahead of rank 0's for the same call, where it is not 0.
        self._offsets: OrderedDict[_Call, list[int]] = OrderedDict()

    def take(self, rank: int, offer: Offer, now: float) -> None:
        call = (offer.kind, offer.keys)
        if call in self._doubts and self._fails_in_doubt(call, rank, offer, now):
            handles = [offer.handle if r == rank else None for r in range(self._size)]
            self._fail(handles, codes.PEER_LATE)
            return
        line = self._line_of(call, now)
        line.queues[rank].append((offer, now))
        if all(line.queues):
            self._pair(call, line, now)

    def conclude(self, entry: Entry, now: float) -> None:
        """Append a verdict to the log, as soon as no doubt can arise about its pairing."""
        if paired := self._undecided.get(entry.operation):
            call, paired_s = paired
            # A skip shows within the peer timeout, when the others make their next call.
            line, until_s = self.waiting.get(call), paired_s + self._peer_timeout_s
            suspect = line and line.oldest_s <= until_s
            if line and suspect and now <= until_s and codes.any_yes(entry.codes):
                line.held[entry.operation] = entry
                return
            if line:
                line.held.pop(entry.operation, None)
            del self._undecided[entry.operation]
            self._deadlines_s.pop(entry.operation, None)
            if suspect and codes.any_yes(entry.codes):
                entry = Entry(entry.operation, codes.whole(codes.PEER_SKIPPED))
        self._append(entry)

    def expire(self, now: float, transit_s: float = 0.0) -> None:
        """Doubt the calls that the ranks have not all made equally often for too long."""
        self._transit_s = transit_s
        for operation in [op for op, at_s in self._deadlines_s.items() if now + transit_s >= at_s]:
            self.conclude(Entry(operation, codes.whole(codes.PEER_LATE)), now)
        for call, line in list(self.waiting.items()):
            if any(line.queues) and now - line.since_s > self._peer_timeout_s:
                self._doubt(call, line, now)
            else:
                self._close_if_level(call, line, now)
                self._conclude_held(line, now)

    def _pair(self, call: _Call, line: _Line, now: float) -> None:
        offers = [queue[0][0] for queue in line.queues]
        offsets = [offer.repeats - offers[0].repeats for offer in offers]
        known = self._offsets.get(call)
        # Offsets that are known hold until the call has faded or been forgotten everywhere.
        if known and any(map(_since_fading, offers)):
            is_level = offsets == known
        else:
            is_level = offsets == _offsets_by_forgetting(offers) or _level_since_opening(offers)
        if not is_level:
            self._doubt(call, line, now)
            return
        if known or any(offsets):
            _remember(self._offsets, call, offsets)
        self._doubts.pop(call, None)
        # If all ranks have made some later call, no rank is simply behind.
        gap_s, overtaken = now - line.oldest_s, self.met_s > line.oldest_s
        self.met_s = max(self.met_s, line.oldest_s)
        handles = [queue.popleft()[0].handle for queue in line.queues]
        if None in handles:
            self._fail(handles, codes.PEER_REFUSED)
        else:
            self._last_id += 1
            operation = (PAIRED_SERIES + call[0], self._last_id)
            self.pairings.append(Pairing(operation, handles))
            self._undecided[operation] = (call, now)
            if gap_s + self._transit_s / 2 > BORDERLINE_SHARE * self._peer_timeout_s:
                timeout_s = now - gap_s + self._peer_timeout_s
                self._deadlines_s[operation] = timeout_s + BORDERLINE_GRACE_S
        wait_s = 0.0 if offers[0].labelled else self._skew.wait_s(gap_s, overtaken)
        line.overtaken |= overtaken and wait_s > 0
        if line.overtaken:
            # After a skip the queues are empty too, whenever the skipper is ahead with a call.
            line.level_s = max(line.level_s, now + max(wait_s, self._skew.usual_s + NOISE_S))
            return
        line.level_s = now
        if self._close_if_level(call, line, now):
            self._conclude_held(line, now)
        if wait_s:
            self._line_of(call, now).level_s = now + wait_s

    def _line_of(self, call: _Call, now: float) -> _Line:
        if call not in self.waiting:
            self.waiting[call] = _Line(now, [deque() for _ in range(self._size)])
        return self.waiting[call]

    def _close_if_level(self, call: _Call, line: _Line, now: float) -> bool:
        if is_level := now >= line.level_s and not any(line.queues):
            del self.waiting[call]
        return is_level

    def _doubt(self, call: _Call, line: _Line, now: float) -> None:
        if call not in self._doubts:
            _remember(self._doubts, call, self._new_doubt(call, line))
        while any(line.queues):
            handles = [queue.popleft()[0].handle if queue else None for queue in line.queues]
            self._fail(handles, codes.PEER_LATE)
        del self.waiting[call]
        # Those that are paired already would fail in the end, and may be holding others up.
        for operation in [op for op, (other, _) in self._undecided.items() if other == call]:
            self.conclude(Entry(operation, codes.whole(codes.PEER_SKIPPED)), now)

    def _new_doubt(self, call: _Call, line: _Line) -> _Doubt:
        uneven = any(offer.before_opening for queue in line.queues for offer, _ in queue)
        doubt = _Doubt(
            self._size,
            self._peer_timeout_s,
            self._offsets.get(call),
            restarted=uneven and call not in self._offsets,
            reads=call[0] != OFFLOAD,
        )
        for rank, queue in enumerate(line.queues):
            if queue:
                doubt.note(rank, *queue[-1])
        return doubt

    def _conclude_held(self, line: _Line, now: float) -> None:
        for entry in list(line.held.values()):
            self.conclude(entry, now)

    def _fails_in_doubt(self, call: _Call, rank: int, offer: Offer, now: float) -> bool:
        doubt = self._doubts[call]
        if not doubt.ends(self.met_s, now):
            is_new = doubt.note(rank, offer, now) or call in self.waiting
            return not (is_new and offer.rested)
        del self._doubts[call]
        _remember(self._offsets, call, doubt.offsets)
        return False

    def _fail(self, handles: list[int | None], code: int) -> None:
        if any(handle is not None for handle in handles):
            self.pairings.append(Pairing(None, handles, code))


def _level_since_opening(offers: list[Offer]) -> bool:
    """Whether the counts differ only by calls that a restarted rank has missed. Without a rest, it
    might yet be making one of those."""
    return len(set(map(_since_opening, offers))) == 1 and all(offer.rested for offer in offers)


def _offsets_by_forgetting(offers: Sequence[Offer]) -> list[int]:
    """The offsets of ranks that are level. Only one of the two counts may be believed, since the
    other can be equal just because a rank is a call ahead."""
    ages = [offer.age for offer in offers]
    if max(ages) - min(ages) > SAME_AGE:
        return [0] * len(offers)
    return [offer.before_fading - offers[0].before_fading for offer in offers]


def _since_fading(offer: Offer) -> int:
    return offer.repeats - offer.before_fading


def _since_opening(offer: Offer) -> int:
    return offer.repeats - offer.before_opening


def _remember(memory: OrderedDict[_Call, _T], call: _Call, value: _T) -> None:
    memory[call] = value
    if len(memory) > MAX_REMEMBERED:
        memory.popitem(last=False)
