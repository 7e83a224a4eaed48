"""Reads the schedulers' requests. It has their calls gathered, hands on those that all have made,
and tells the ranks and the peers of those that have failed."""

from collections.abc import Callable
from itertools import chain, takewhile
from math import inf

from msgspec import msgpack

from kvpact.agreement.member import Member
from kvpact.agreement.messages import KINDS, RUNNING, Offer, Operation
from kvpact.executor.gathering import Gathering, Key
from kvpact.executor.operations.life import Operations
from kvpact.executor.scheduler import SchedulerLink, Schedulers
from kvpact.ipc.channel import REQUESTS_READ, STOPPED
from kvpact.ipc.records import Cancel, Done, Refused, Repeated, Request, Submit
from kvpact.protocol import codes

MAX_REQUESTS_A_TURN = 256  # of one rank

_decode = msgpack.Decoder(Request).decode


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
        self._links = schedulers.links
        self.gathering = Gathering(len(self._links), peer_timeout_s)
        self._member = member
        self._operations = operations
        self._now_ns = now_ns
        self._on_stop = on_stop
        self._ticked_s = -inf
        failed = [link.unpaired.all() for link in self._links]
        self.gathering.recall(failed)
        for name in dict.fromkeys(chain(*failed)):
            member.decline(Offer(*name))

    def read(self, now: float) -> None:
        """Act on some of the requests that wait."""
        for link in self._links:
            if found := link.read_request(link.read_to):
                self._read_from(link, found, now)
        if self.gathering.due_s <= now:
            self.gathering.meet_deadlines(now)
        if self.gathering.failures:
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

    def _read_from(self, link: SchedulerLink, found: tuple[bytes, int], now: float) -> None:
        """A successor ends the calls that this executor took, but knows nothing of other requests.
        So those count as read only once they are acted on."""
        for _ in range(MAX_REQUESTS_A_TURN):
            request = _decode(found[0])
            handle = link.read_to = found[1]
            if type(request) is Submit:
                link.words[REQUESTS_READ] = handle
                self._take(link, handle, request, now)
            else:
                self._act(link, request)
                link.words[REQUESTS_READ] = handle
            if not (following := link.read_request(handle)):
                return
            found = following
        link.channel.request_bell.ring()

    def _take(self, link: SchedulerLink, handle: int, submit: Submit, now: float) -> None:
        if not (link.index or submit.pieces or submit.after):
            self._operations.welcome.offered()
        if self._member.phase is not RUNNING:
            self.gathering.refuse(link.index, submit.kind, submit.op_id, submit.name)
            return link.write(Done(handle, codes.whole(codes.REPLICA_INCOMPLETE)))
        if link.observer:
            link.observer.taken(handle, submit.kind)
        by_s = now + (submit.deadline_ns - self._now_ns()) / 1e9 if submit.deadline_ns else inf
        call = link.open[handle] = self.gathering.take(link.index, handle, submit, by_s, now)
        if not (call.missing or call.code):
            self._operations.take(call)

    def _act(self, link: SchedulerLink, request: Request) -> None:
        if type(request) is Refused:
            if request.by_all and not link.index:
                self._operations.welcome.offered()
            if request.by_all and request.op_id is not None:
                self.gathering.skip(link.index, request.kind, request.op_id)
            else:
                self.gathering.refuse(link.index, request.kind, request.op_id, request.name)
        elif type(request) is Cancel:
            handles = [*link.open] if request.handle is None else [request.handle]
            for call in filter(None, map(link.open.get, handles)):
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
                    self._links[index].write(Done(handle, codes.whole(failure.code)))
        gathering.failures.clear()
        for kind in range(KINDS):
            member.skip((kind, gathering.passed(kind)))


def _agreed(key: Key) -> Operation | Offer:
    """The call, as the agreement knows it."""
    kind, name = key
    return Offer(kind, name) if isinstance(name, bytes) else (kind, name)
