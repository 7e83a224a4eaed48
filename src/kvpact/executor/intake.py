"""Reads the schedulers' requests. It has their calls gathered, hands on those that all have made,
and tells the ranks and the peers of those that have failed.

Ranks usually make the same calls in the same order. So a call stays in its ring until every rank
has one, and if those are alike they are taken in one step. Calls are gathered one by one only if
they differ, or at the next tick.
"""

from collections.abc import Callable, Sequence
from functools import reduce
from itertools import chain, compress, takewhile
from math import inf
from operator import attrgetter, itemgetter, xor

from msgspec import msgpack

from kvpact.agreement.member import Member
from kvpact.agreement.messages import KINDS, RUNNING, Offer, Operation
from kvpact.executor.gathering import Call, Gathering, Key
from kvpact.executor.operations.life import Operations
from kvpact.executor.scheduler import Head, SchedulerLink, Schedulers
from kvpact.ipc.channel import STOPPED
from kvpact.ipc.records import Cancel, Done, Refused, Repeated, Request, Submit, is_call
from kvpact.protocol import codes

MAX_REQUESTS_A_TURN = 256  # of one rank

_decode = msgpack.Decoder(Request).decode
_decode_call = msgpack.Decoder(Submit | Refused).decode
_record = itemgetter(0)  # of a head
_OWN = ("slots", "draw", "deadline_ns", "since_ns")  # in which the ranks' calls may differ
_own = attrgetter(*_OWN)
_common = attrgetter(*(name for name in Submit.__struct_fields__ if name not in _OWN))


class Intake:
    def __init__(
        self,
        schedulers: Schedulers,
        member: Member,
        operations: Operations,
        peer_timeout_s: float,
        now_ns: Callable[[], int],
        on_stop: Callable[[int], None],
    ) -> None:
        """`on_stop` is given a rank that closes."""
        self._schedulers, self._links = schedulers, schedulers.links
        self._unread: list[Head | None] = []  # as the last turn left them
        self.gathering = Gathering(len(self._links), peer_timeout_s)
        self._member = member
        self._operations = operations
        self._now_ns = now_ns
        self._on_stop = on_stop
        self._ticked_s = -inf
        self._is_behind = False  # with what it should have read before the last tick
        failed = [link.unpaired.all() for link in self._links]
        self.gathering.recall(failed)
        for name in dict.fromkeys(chain(*failed)):
            member.decline(Offer(*name))

    @property
    def idle(self) -> bool:
        return not (self.gathering.waiting or any(self._unread))

    @property
    def has_news(self) -> bool:
        return self._schedulers.heads() != self._unread

    def read(self, now: float, ticks: bool) -> None:
        """Act on some of the requests that wait. `ticks` says that `tick` follows."""
        running, gathering = self._member.phase is RUNNING, self.gathering
        leave_none, self._is_behind = ticks or self._is_behind, False
        leave_none |= now < gathering.lags_until_s  # that call must not wait behind another
        for _ in range(MAX_REQUESTS_A_TURN):
            heads = self._unread = self._schedulers.heads()
            if not (found := list(filter(None, heads))):
                break
            has_all = len(found) == len(heads)
            if has_all and running and self._take_together(found, now):
                continue
            take_all = not running or (leave_none and not has_all)
            all_wait = not take_all and gathering.is_even and all(map(is_call, map(_record, found)))
            if all_wait or not self._take_singly(heads, take_all, now):
                if not has_all:
                    break
                self._take_one(self._links[0], found[0], now)  # so the others are awaited
        else:
            self._is_behind = leave_none
            self._links[0].channel.request_bell.ring()
        if gathering.due_s <= now:
            gathering.meet_deadlines(now)
        if gathering.failures:
            self._tell_failures()

    def tick(self, now: float) -> None:
        gathering, since_s, self._ticked_s = self.gathering, self._ticked_s, now
        gathering.tick(now)
        self._tell_failures()
        for call in takewhile(lambda c: c.first_s > since_s, reversed(gathering.waiting.values())):
            self._member.expect(_agreed(call.key), call.first_s)

    def end_epoch(self) -> None:
        for call in list(self.gathering.waiting.values()):
            self.gathering.fail(call, codes.REPLICA_INCOMPLETE)
        self._tell_failures()

    def _take_together(self, heads: Sequence[Head], now: float) -> bool:
        """False unless they are all the same call, or all turn the same call away."""
        records, handles = zip(*heads, strict=True)
        first, schedulers = _decode(records[0]), self._schedulers
        if type(first) is Refused and first.by_all and not first.name:
            if len(set(records)) > 1 or not self.gathering.pass_together(
                first.kind, first.op_id, b""
            ):
                return False
            self._operations.welcome.offered()
            schedulers.advance_all(handles)
            return True
        submits = [first, *map(_decode, records[1:])]
        if type(first) is not Submit or len(set(map(type, submits))) > 1:
            return False
        alike = list(map(_common, submits)).count(_common(first)) == len(submits)
        if not (alike and self.gathering.pass_together(first.kind, first.op_id, first.name)):
            return False
        slots, draws, deadlines_ns, sinces_ns = zip(*map(_own, submits), strict=True)
        by_s = self._on_loop(min(filter(None, deadlines_ns)), now) if any(deadlines_ns) else inf
        key = (first.kind, first.name if first.op_id is None else first.op_id)
        call = Call(key, 0, list(handles), list(slots), first, now, by_s, reduce(xor, draws))
        if any(sinces_ns):
            call.since_s = self._on_loop(min(filter(None, sinces_ns)), now)
        if not (first.pieces or first.after):
            self._operations.welcome.offered()
        schedulers.advance_all(handles)
        schedulers.take_all(call)
        self._operations.take(call)
        return True

    def _take_singly(self, heads: Sequence[Head | None], all_of_them: bool, now: float) -> bool:
        """Those that must not wait. Returns whether there were any."""
        took_any = False
        for link, head in zip(compress(self._links, heads), filter(None, heads), strict=True):
            if all_of_them or not self._may_wait(link.index, head[0]):
                self._take_one(link, head, now)
                took_any = True
        return took_any

    def _may_wait(self, index: int, record: bytes) -> bool:
        """Whether it is a call that no other rank is known to have come to."""
        if not is_call(record) or self.gathering.is_behind(index):
            return False
        if not self.gathering.failed_names:
            return True
        call = _decode_call(record)
        return (call.kind, call.name) not in self.gathering.failed_names

    def _take_one(self, link: SchedulerLink, head: Head, now: float) -> None:
        """A successor ends the calls that this executor took, but knows nothing of other requests.
        So those count as read only once they are acted on."""
        request, handle = _decode(head[0]), head[1]
        if type(request) is Submit:
            self._schedulers.advance(link.index, handle)
            self._gather(link.index, handle, request, now)
        else:
            self._act(link, request)
            self._schedulers.advance(link.index, handle)

    def _gather(self, index: int, handle: int, submit: Submit, now: float) -> None:
        if not (index or submit.pieces or submit.after):
            self._operations.welcome.offered()
        if self._member.phase is not RUNNING:
            self.gathering.refuse(index, submit.kind, submit.op_id, submit.name)
            return self._schedulers.write(
                index, Done(handle, codes.whole(codes.REPLICA_INCOMPLETE))
            )
        by_s = self._on_loop(submit.deadline_ns, now) if submit.deadline_ns else inf
        since_s = self._on_loop(submit.since_ns, now) if submit.since_ns else inf
        call = self.gathering.take(index, handle, submit, by_s, now)
        call.since_s = min(call.since_s, since_s)
        self._schedulers.take(index, handle, call)
        if not (call.missing or call.code):
            self._operations.take(call)

    def _on_loop(self, time_ns: int, now: float) -> float:
        """A time of the schedulers' clock."""
        return now + (time_ns - self._now_ns()) / 1e9

    def _act(self, link: SchedulerLink, request: Request) -> None:
        if type(request) is Refused:
            if request.by_all and not link.index:
                self._operations.welcome.offered()
            if request.by_all and request.op_id is not None:
                self.gathering.skip(link.index, request.kind, request.op_id)
            else:
                self.gathering.refuse(link.index, request.kind, request.op_id, request.name)
        elif type(request) is Cancel:
            calls = self._schedulers.open[link.index]
            handles = [*calls] if request.handle is None else [request.handle]
            for call in filter(None, map(calls.get, handles)):
                if call.missing or call.code:
                    self.gathering.fail(call, codes.CANCELLED)
                else:
                    self._operations.cancel(call.handles[0])
            if request.handle is None:
                self._operations.cancel_all()  # the executor's own too
        elif type(request) is Repeated:
            self._operations.repeat(link.index, request.call)
        else:
            link.words[STOPPED] = 1
            self._on_stop(link.rank)

    def _tell_failures(self) -> None:
        gathering, member = self.gathering, self._member
        for failure in gathering.failures:
            kind, name = failure.key
            if failure.is_first:
                member.decline(_agreed(failure.key), failure.code)
            for index, handle in failure.handles.items():
                if isinstance(name, bytes):
                    self._links[index].unpaired.add(kind, name)
                if handle:
                    self._schedulers.write(index, Done(handle, codes.whole(failure.code)))
        gathering.failures.clear()
        for kind in range(KINDS):
            member.skip((kind, gathering.passed(kind)))


def _agreed(key: Key) -> Operation | Offer:
    """The call, as the agreement knows it."""
    kind, name = key
    return Offer(kind, name) if isinstance(name, bytes) else (kind, name)
