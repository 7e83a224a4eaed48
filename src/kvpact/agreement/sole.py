"""The open operations of a member that serves every rank. Its vote is the verdict, so it needs no
report, tally or log."""

from itertools import count

from kvpact.agreement.calls import Calls
from kvpact.agreement.messages import PAIRED_SERIES, Decided, Event, Offer, Operation, Started, Vote
from kvpact.agreement.tally import combine
from kvpact.protocol import codes


class SoleCalls(Calls):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self._open: dict[int, bool] = {}  # by handle
        self._numbers = count(1)  # stand in for the leader's ids, and for the log's indexes

    def open(self, handle: int, call: Operation | Offer, now: float) -> None:
        if isinstance(call, Offer):
            call = (PAIRED_SERIES + call.kind, next(self._numbers))
        self._open[handle] = True
        self._events.append(Started(handle, call))

    def vote(self, handle: int, vote: Vote) -> None:
        if self._open.pop(handle, False):
            verdict, stamps = combine([vote])
            index = next(self._numbers)
            agreed = verdict, index, vote.plan, b"", stamps, vote.draw, vote.details
            self._events.append(Decided(handle, *agreed))

    def cancel(self, handle: int, code: int) -> None:
        if self._open.pop(handle, False):
            self._events.append(Decided(handle, codes.whole(code)))

    def fail_unvoted(self) -> None:
        for handle in list(self._open):
            self.cancel(handle, codes.REPLICA_INCOMPLETE)

    def expect(self, call: Operation | Offer) -> None:
        """There is nobody to tell."""

    def decline(self, call: Operation | Offer, code: int) -> None:
        """Likewise."""
