"""One member's open operations, from the call to the verdict.

A member that has not voted yes may fail an operation on its own, because it then never votes on
it. After a yes vote only the log decides.
"""

from collections import OrderedDict, deque
from collections.abc import Mapping
from itertools import compress, takewhile

from msgspec import structs

from kvpact.agreement.messages import (
    KINDS,
    NO_ID,
    SERIES,
    Decided,
    Due,
    Entry,
    Event,
    Offer,
    Operation,
    Pairing,
    Report,
    Started,
    Vote,
)
from kvpact.agreement.missed import MissedNames
from kvpact.protocol import codes

MAX_CLOSED = 4096  # failures remembered for members that have yet to make the call
MAX_DUE_EARLY = 64  # a call that is forgotten here still has its own deadline


class Calls:
    def __init__(self, events: list[Event]) -> None:
        self._events = events
        # Every call without a verdict, by handle and oldest first. Each is either unpaired, or has
        # an operation; of those, the ones that this member has yet to vote on are also unvoted.
        self.opened_s: OrderedDict[int, float] = OrderedDict()
        self._unpaired: dict[int, bool] = {}  # and whether the caller's deadline has come
        self._names: dict[int, Offer] = {}  # of those
        self.missed = MissedNames()
        self._withdrawn: dict[int, int] = {}  # why each call ended that the leader may yet pair
        self._operations: dict[int, Operation] = {}
        self._handles: dict[Operation, int] = {}
        self._unvoted: list[OrderedDict[int, None]] = [OrderedDict() for _ in range(SERIES)]
        self._seen = [NO_ID] * SERIES  # the last id taken or refused
        self._closed: OrderedDict[Operation, Entry] = OrderedDict()  # failures
        self._due_early: deque[Operation] = deque(maxlen=MAX_DUE_EARLY)  # before their calls
        # What the leader has yet to be told.
        self._votes: list[Vote] = []
        self._offers: list[Offer] = []
        self._delayed: list[Operation] = []
        self._due: list[Operation] = []
        self._begun: list[Operation | Offer] = []
        self.urgent = False  # there are votes, offers or deadlines
        self.unreported = False  # `_seen`, `_delayed` or `_begun` has changed

    @property
    def waiting(self) -> bool:
        return bool(self.opened_s or self.unreported or self.missed.due)

    def oldest_age_s(self, now: float) -> float:
        return now - next(iter(self.opened_s.values()), now)

    def any_due_before(self, time_s: float, wait_ends_s: Mapping[int, float]) -> bool:
        """A call is due once it is open, or else at the end of its wait."""
        older = takewhile(lambda call: call[1] < time_s, self.opened_s.items())
        return any(wait_ends_s.get(handle, opened_s) < time_s for handle, opened_s in older)

    def open(self, handle: int, call: Operation | Offer, now: float) -> None:
        assert handle not in self.opened_s
        self.opened_s[handle] = now
        if isinstance(call, Offer):
            self._unpaired[handle], self._names[handle] = False, call
            self._offers.append(structs.replace(call, handle=handle))
            self.urgent = True
        else:
            self._start(Started(handle, call))

    def paired(self, pairing: Pairing, member: int) -> None:
        if pairing.code == codes.PEER_LATE:
            self.missed.rank_is_late()
        handle = pairing.handles[member]
        if handle is None:
            return
        if handle not in self._unpaired:
            code = self._withdrawn.pop(handle, codes.CANCELLED)
            if pairing.operation:
                self.skip(pairing.operation)
                self.decline(pairing.operation, code)
        elif pairing.operation:
            due = self._unpaired.pop(handle)
            del self._names[handle]
            self._start(Started(handle, pairing.operation, pairing.roll_call))
            if due:
                self.hasten(handle)
        else:
            self._fail_unpaired(handle, pairing.code)

    def skip(self, operation: Operation) -> None:
        """The leader learns of it from the next report, which is a heartbeat's at the latest."""
        series, op_id = operation
        self._seen[series] = max(op_id, self._seen[series])

    def expect(self, call: Operation | Offer) -> None:
        self._begun.append(call)
        self.unreported = True

    def decline(self, call: Operation | Offer, code: int) -> None:
        if isinstance(call, Offer):
            self._offers.append(structs.replace(call, code=code))
            self.missed.add(call)
            self.urgent = True
            return
        self.unreported = True
        if call not in self._closed:
            self._votes.append(Vote(call, b"", codes.whole(code)))
            self.urgent = True

    def offer_missed(self, ranks: int) -> None:
        if self.missed.due:
            self._offers += self.missed.take_some(ranks)
            self.urgent = True

    def vote(self, handle: int, vote: Vote) -> None:
        if handle not in self._operations:
            return
        series, op_id = vote.operation
        assert self._operations[handle] == vote.operation
        assert op_id in self._unvoted[series], "a member votes once"
        del self._unvoted[series][op_id]
        self._votes.append(vote)
        self.urgent = True
        if not codes.any_yes(vote.codes):
            self._finish(vote.operation, vote.codes, vote.details)

    def cancel(self, handle: int, code: int) -> None:
        if handle in self._unpaired:
            self._withdrawn[handle] = code
            self._fail_unpaired(handle, code)
        elif operation := self._operations.get(handle):
            self.decline(operation, code)
            if operation[1] in self._unvoted[operation[0]]:
                self._finish(operation, codes.whole(code))

    def delay(self, handle: int) -> None:
        if operation := self._operations.get(handle):
            self._delayed.append(operation)
            self.unreported = True

    def hasten(self, handle: int) -> None:
        if handle in self._unpaired:
            self._unpaired[handle] = True
        elif operation := self._operations.get(handle):
            self._due.append(operation)
            self.urgent = True

    def hastened(self, operation: Operation) -> None:
        series, op_id = operation
        if op_id in self._unvoted[series]:
            self._events.append(Due(self._handles[operation]))
        elif op_id > self._seen[series]:
            self._due_early.append(operation)

    def voted_yes(self, operation: Operation) -> bool:
        """Whether this member has, and still awaits the verdict."""
        return operation in self._handles and operation[1] not in self._unvoted[operation[0]]

    def apply(self, entry: Entry, index: int) -> None:
        operation = entry.operation
        if codes.any_yes(entry.codes):
            assert self.voted_yes(operation), "a positive verdict needs this member's yes"
        else:
            self._closed[operation] = entry.without_blocks()
            if len(self._closed) > MAX_CLOSED:
                self._closed.popitem(last=False)
        if operation in self._handles:
            agreed = entry.codes, index, entry.plan, entry.digest, entry.stamps, entry.visit
            self._decide(Decided(self._close(operation), *agreed, entry.details))

    def report(self, epoch: int, accepted: int, applied: int) -> Report:
        floors = self._seen[:]
        for series in compress(range(SERIES), self._unvoted):
            floors[series] = next(iter(self._unvoted[series])) - 1
        report = Report(epoch, self._votes, self._offers, self._seen[:], floors, accepted, applied)
        if self._delayed:
            report.delayed = tuple(op for op in self._delayed if op[1] in self._unvoted[op[0]])
            self._delayed = []
        if self._due:
            report.due, self._due = tuple(self._due), []
        if begun := self._begun:
            report.begun_ids = tuple(call for call in begun if not isinstance(call, Offer))
            report.begun_names = tuple(call for call in begun if isinstance(call, Offer))
            begun.clear()
        self._votes, self._offers, self.urgent, self.unreported = [], [], False, False
        return report

    def unvoted(self) -> tuple[Operation, ...]:
        return tuple((series, op_id) for series, ids in enumerate(self._unvoted) for op_id in ids)

    def fail_unvoted(self) -> None:
        verdict = codes.whole(codes.REPLICA_INCOMPLETE)
        for handle in sorted(self._unpaired):
            self._fail_unpaired(handle, codes.REPLICA_INCOMPLETE)
        self._votes, self._offers, self._delayed, self._due, self.urgent = [], [], [], [], False
        for series, unvoted in enumerate(self._unvoted):
            for op_id in list(unvoted):
                self._finish((series, op_id), verdict)

    def end_epoch(self, code: int) -> None:
        for operation in list(self._handles):
            self._finish(operation, codes.whole(code))
        self._seen[KINDS:] = [NO_ID] * (SERIES - KINDS)
        self._closed.clear()
        self._due_early.clear()
        self._withdrawn.clear()
        self._begun.clear()

    def _start(self, started: Started) -> None:
        handle, operation = started.handle, started.operation
        self.skip(operation)
        self.unreported = True
        if operation in self._handles:
            return self._decide(Decided(handle, codes.whole(codes.PEER_MISMATCH)))
        if failure := self._closed.get(operation):
            verdict = Decided(handle, failure.codes, digest=failure.digest, details=failure.details)
            return self._decide(verdict)
        self._handles[operation] = handle
        self._operations[handle] = operation
        self._unvoted[operation[0]][operation[1]] = None
        self._events.append(started)
        if operation in self._due_early:
            self._events.append(Due(handle))

    def _fail_unpaired(self, handle: int, code: int) -> None:
        del self._unpaired[handle]
        self.missed.add(self._names.pop(handle))
        self._decide(Decided(handle, codes.whole(code)))

    def _finish(self, operation: Operation, verdict: bytes, details: bytes = b"") -> None:
        """End the call on this member alone, without an entry in the log."""
        self._decide(Decided(self._close(operation), verdict, details=details))

    def _close(self, operation: Operation) -> int:
        handle = self._handles.pop(operation)
        del self._operations[handle]
        self._unvoted[operation[0]].pop(operation[1], None)
        return handle

    def _decide(self, verdict: Decided) -> None:
        del self.opened_s[verdict.handle]
        self._events.append(verdict)
