"""One client's requests to a node: messages and slices in, calls on the index, answers out."""

from array import array
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import TYPE_CHECKING

from msgspec import Struct, msgpack

from kvpact import codes, crashpoints
from kvpact.identity import ID_BYTES
from kvpact.store.arena import Numbers
from kvpact.store.identities import Use
from kvpact.store.index import Arrival
from kvpact.store.published import Loan, Stretch
from kvpact.store.segment import NO_IDENTITY, RECENT_BATCHES, shared_ids
from kvpact.store.staging import NOT_SERVED, Staging
from kvpact.wire.links import Link, ProtocolError
from kvpact.wire.store_messages import (
    Answer,
    AskIdentities,
    AskStats,
    Claim,
    Deferred,
    Displaced,
    Drop,
    Get,
    Hold,
    Identify,
    Part,
    Ping,
    Put,
    Release,
    Request,
    Retire,
    Seen,
    Settle,
    Sightings,
    Walk,
    Working,
    lateness_s,
)
from kvpact.wire.transfer import DISCARD, ZERO_COPY_BYTES, Extents, Payload, pack_spans

if TYPE_CHECKING:
    from kvpact.store.node import Node

READER_PATIENCE_S = 0.25
CLAIM_PATIENCE_S = 0.2
MAX_UNFINISHED = 1024  # a client's requests that wait, or whose answer it has not released
MAX_WATCHED_ADDRESSES = 16
STALL_S = 10.0
MIN_PROGRESS_BYTES = 1 << 20  # in STALL_S, while one answer keeps blocks from being evicted
EXTENT_COST_BYTES = 128  # of the node's own memory, for each extent of an unreleased answer
WAITER_COST_BYTES = 32 << 10
MAX_UNCOUNTED_BYTES = 256 << 10  # copies count as backlog only once they are flushed

_decode = msgpack.Decoder(Request).decode
_encode = msgpack.Encoder().encode


@lru_cache(1024)
def _spans(offset: int, slice_bytes: int) -> bytes:
    """The arena as a pool with a slot at every byte, which leaves the arithmetic to the pump."""
    return pack_spans([(offset, slice_bytes, 1)])


def _ids(packed: bytes) -> list[bytes]:
    if len(packed) % ID_BYTES:
        raise ProtocolError("a block's id is cut short")
    return shared_ids(packed)


@lru_cache(RECENT_BATCHES)
def _positions(packed: bytes, blocks: int, offload_blocks: int) -> list[int]:
    """Every rank sends the same batch, so they share one list, which nothing may change."""
    if len(packed) != 2 * blocks or max(positions := array("H", packed).tolist()) >= offload_blocks:
        raise ProtocolError("positions that do not match their blocks")
    return positions


def _batch(request: Put | Claim) -> tuple[list[int], list[bytes]]:
    blocks = _ids(request.blocks)
    return _positions(request.positions, len(blocks), request.offload.count), blocks


@dataclass(slots=True)
class _HeldPut:
    """A put whose slices have all come, but whose claim was overtaken."""

    answer: Answer
    arrival: Arrival


@dataclass(slots=True, eq=False)
class Waiter:
    """A request that waits for the verdict on a rival's write."""

    session: "Session"
    request: Get | Claim | Walk | _HeldPut
    order: int  # the index's, when the request came
    deadline_s: float


@dataclass(slots=True)
class _Unreleased:
    """An answer whose slices the kernel may still be sending from the arena."""

    loan: Loan
    extents: int
    checked_s: float
    progress: int | None = None


class Session:
    def __init__(self, node: "Node", link: Link) -> None:
        self.link = link
        self.waiting = 0  # its requests among the node's waiters
        self.asked_s: float | None = None  # when it last sent a request
        self.use: Use | None = None
        self.watched: set[str] = set()  # addresses whose new servers it wants to hear of
        self._node = node
        self._opened_s = node.clock()
        self._index = node.index
        self._unreleased: dict[int, _Unreleased] = {}
        self._unreleased_extents = 0
        self._uncounted_bytes = 0
        self._progress = -1
        self._progress_s = 0.0
        self._arriving_tag = b""  # of the last put's offload
        self._reported_bytes = 0  # as received, in the last `Working`

    def on_frame(self, message: memoryview, sums: Numbers, slice_bytes: int) -> Payload | None:
        request, node, index = _decode(message), self._node, self._index
        index.stats.requests += 1
        index.clock_s, self.asked_s = node.clock(), node.loop.now
        match request:
            case Put():
                return self._put(request, sums, slice_bytes)
            case Get():
                self._ask(request, READER_PATIENCE_S if request.patient else 0)
            case Settle():
                index.settle(request.tag, request.codes)
                node.settled = True
                crashpoints.reach("published")
                if request.id:
                    self.send(Answer(request.id))
            case Release():
                self._take_back(request.id)
            case Claim():
                self._ask(request, CLAIM_PATIENCE_S)
            case Walk():
                self._ask(request, READER_PATIENCE_S)
            case Hold():
                held = [index.hold(tag, node.loop.now) for tag in request.tags]
                self.send(Answer(request.id, bytes(held)))
            case Ping():
                self.send(Answer(request.id))
            case Drop():
                index.drop(node.names([request.block])[0], request.stamp)
            case _:
                self._about_the_node(request)
        return None

    def on_close(self, cause: str) -> None:
        self._node.clients.remove(self)
        for request_id in list(self._unreleased):
            self._take_back(request_id)

    def send_sightings(self, sightings: Sightings) -> None:
        sightings.link_age_s = self._node.clock() - self._opened_s
        self.send(sightings)

    def send(self, message: Struct, payload: Payload | None = None) -> None:
        self.link.send(_encode(message), payload)
        if payload and payload.slice_bytes < ZERO_COPY_BYTES:
            self._uncounted_bytes += payload.slice_bytes * len(payload.sums)
            if self._uncounted_bytes > MAX_UNCOUNTED_BYTES:
                self._uncounted_bytes = 0
                self.link.flush()
        self._node.clients.charge(self)

    def backlog_bytes(self) -> int:
        """About how much memory its unfinished requests hold, apart from the arena."""
        return (
            self.link.queued_bytes
            + self._unreleased_extents * EXTENT_COST_BYTES
            + self.waiting * WAITER_COST_BYTES
        )

    def report_progress(self) -> None:
        """Slices are on their way in. While they move their offload is alive, and the sender must
        hear so, since it cannot tell a slow path from a paused node."""
        if (received := self.link.received) != self._reported_bytes:
            self._reported_bytes = received
            self._index.progressed(self._arriving_tag, self._node.loop.now)
            if self.use:
                self.send(Working(received))

    def check_progress(self, now: float) -> None:
        """A client that stops half-way must not keep space for ever."""
        link = self.link
        progress = link.progress() if self._unreleased or link.busy else -1
        if progress < 0 or progress != self._progress:
            self._progress, self._progress_s = progress, now
        elif now - self._progress_s > STALL_S:
            link.close("stalled")
        if oldest := next(iter(self._unreleased.values()), None):
            if oldest.progress is None or progress - oldest.progress >= MIN_PROGRESS_BYTES:
                oldest.progress, oldest.checked_s = progress, now
            elif now - oldest.checked_s > STALL_S:
                link.close("keeps an answer without reading it")

    def answer(self, request: Get | Claim | Walk | _HeldPut, order: int, may_wait: bool) -> bool:
        """Answer, unless `may_wait` and a rival's write is in the way."""
        if isinstance(request, Get):
            return self._get(request, order, may_wait)
        if isinstance(request, Claim):
            return self._claim(request, may_wait)
        node = self._node
        if isinstance(request, _HeldPut):
            self._index.judge_again(request.arrival, node.loop.now, may_wait)
            if not request.arrival.held_back:
                request.answer.codes = bytes(request.arrival.outcome)
                self.send(request.answer)
            return not request.arrival.held_back
        names = node.names(_ids(request.blocks))
        reach = self._index.walk(names, order, may_wait, node.loop.now)
        if reach:
            reach.id, reach.load = request.id, node.load.report()
            reach.capacity_bytes = self._index.stats.capacity_bytes
            self.send(reach)
        return reach is not None

    def _about_the_node(
        self, request: Identify | Seen | Displaced | Retire | AskStats | AskIdentities
    ) -> None:
        node, index = self._node, self._index
        match request:
            case Identify():
                self.use = node.uses.named(request)
            case Seen():
                if len(self.watched) < MAX_WATCHED_ADDRESSES:
                    self.watched.add(request.address)
                request.age_s = self._age_on_arrival(request)
                self.send_sightings(node.seen(request))
            case Displaced():
                node.displaced(self._age_on_arrival(request))
                self.send(Answer(request.id))
            case Retire():
                if not index.retire(request.generation):
                    raise ProtocolError("a generation that cannot be retired")
                self.send(Answer(request.id))
            case AskStats():
                self.send(node.stats())
            case AskIdentities():
                uses = [session.use for session in node.clients if session.use]
                self.send(node.uses.report(request, index.published.holdings, uses, index.clock_s))

    def _age_on_arrival(self, request: Seen | Displaced) -> float:
        return request.age_s + lateness_s(request.link_age_s, self._index.clock_s - self._opened_s)

    def _ask(self, request: Get | Claim | Walk, patience_s: float) -> None:
        unfinished = self.waiting + len(self._unreleased)
        if unfinished > MAX_UNFINISHED or request.id in self._unreleased:
            raise ProtocolError("too many unfinished requests")
        self._check(request)
        self._answer_within(request, patience_s)

    def _answer_within(self, request: Get | Claim | Walk | _HeldPut, patience_s: float) -> None:
        node, order = self._node, self._index.order
        if not self.answer(request, order, patience_s > 0):
            self.waiting += 1
            node.waiters.append(Waiter(self, request, order, node.loop.now + patience_s))
            if isinstance(request, Walk):
                self.send(Deferred(request.id))
            node.clients.charge(self)

    def _check(self, request: Put | Claim | Get | Walk) -> None:
        # A node restarted without its `--join` holds no lease, so it must not serve that store.
        if (request.map_version > 0) != self._node.in_map:
            raise ProtocolError("one side uses a map in etcd, and the other a fixed list")
        if self.use:
            self.use.used_s = self._index.clock_s

    # Offloads

    def _begin(self, request: Put | Claim) -> Staging | int:
        node, offload, identity = self._node, request.offload, NO_IDENTITY
        if self.use and self.use.key[0] == offload.generation:
            identity = self.use.key[1]
        return self._index.begin(offload, node.loop.now, identity)

    def _names_to_write(self, blocks: list[bytes]) -> list[bytes]:
        return [NOT_SERVED] * len(blocks) if self._node.stopping else self._node.names(blocks)

    def _claim(self, claim: Claim, may_wait: bool) -> bool:
        positions, blocks = _batch(claim)
        staging, count = self._begin(claim), len(blocks)
        if isinstance(staging, int):
            outcome, stamps, final = bytes([staging]) * count, bytes(8 * count), False
        else:
            names, now = self._names_to_write(blocks), self._node.loop.now
            outcome, stamps = self._index.claim(staging, positions, names, now)
            final = codes.RIVAL_WRITE in outcome and staging.answers.keys() >= {*positions}
        if may_wait and codes.RIVAL_WRITE in outcome and codes.STAGED not in outcome and not final:
            return False
        self.send(Answer(claim.id, outcome, stamps, final))
        return True

    def _put(self, put: Put, sums: Numbers, slice_bytes: int) -> Payload:
        positions, blocks = _batch(put)
        node, index, part, count = self._node, self._index, put.part, len(blocks)
        if not (
            count == len(sums)
            and part.slice_bytes == slice_bytes
            and part.rank < put.offload.ranks
            and part.offset + slice_bytes <= put.offload.block_bytes
        ):
            raise ProtocolError("a put that does not match its frame")
        self._check(put)
        staging, answer, arrival = self._begin(put), Answer(put.id), None
        if isinstance(staging, int):
            answer.codes, answer.stamps = bytes([staging]) * count, bytes(8 * count * put.if_absent)
            extents: Extents = [(DISCARD, slice_bytes)] * count
        else:
            names, now = self._names_to_write(blocks), node.loop.now
            arrival = index.stage(staging, positions, names, part.rank, now, put.if_absent)
            answer.stamps = arrival.stamps
            extents = self._targets(arrival, part)
        node.receiving[self], self._arriving_tag = node.loop.now, put.offload.tag
        arrived = partial(self._arrived, answer, arrival, sums, slice_bytes)
        return Payload(node.region, extents, slice_bytes, sums, False, arrived)

    def _extents(self, starts: Numbers, part: Part) -> Extents:
        arena = self._index.arena
        if arena.scattered:
            return arena.slices(starts, part.offset, part.slice_bytes)
        return _spans(part.offset, part.slice_bytes), starts

    def _targets(self, arrival: Arrival, part: Part) -> Extents:
        slices, size = self._index.arena.slices, part.slice_bytes
        if len(arrival.starts) == len(arrival.outcome):
            return self._extents(arrival.starts, part)
        starts, extents = iter(arrival.starts), []
        for code in arrival.outcome:
            if code == codes.STAGED:
                extents += slices([next(starts)], part.offset, size)
            else:
                extents.append((DISCARD, size))
        return extents

    def _arrived(
        self, answer: Answer, arrival: Arrival | None, sums: Numbers, slice_bytes: int, whole: bool
    ) -> None:
        index = self._index
        self._node.receiving.pop(self, None)
        if not whole:
            if arrival:
                index.broken_off(arrival)
            return
        if arrival:
            answer.codes = index.staged(arrival, sums)
        index.stats.slices_in += len(sums)
        index.stats.bytes_in += len(sums) * slice_bytes
        if arrival and arrival.held_back:
            patience_s = CLAIM_PATIENCE_S * (self.waiting < MAX_UNFINISHED)
            return self._answer_within(_HeldPut(answer, arrival), patience_s)
        self.send(answer)
        if crashpoints.armed:
            self.link.flush()
            crashpoints.reach("completed" if codes.STORED in answer.codes else "staged")

    # Reloads

    def _get(self, get: Get, order: int, may_wait: bool) -> bool:
        index, part, names = self._index, get.part, self._node.names(_ids(get.blocks))
        outcome, stretches = index.find(names, order)
        if may_wait and codes.RIVAL_WRITE in outcome:
            return False
        stamps = array("Q", bytes(8 * len(outcome)))
        for at, segment, start, stop in stretches:
            stamps[at : at + stop - start] = segment.stamps[start:stop]
        payload = self._slices(get.id, part, stretches) if part and stretches else None
        if part and get.counts:
            hits = outcome.count(codes.HIT)
            index.stats.hits += hits
            index.stats.misses += len(outcome) - hits
        self.send(Answer(get.id, outcome, stamps.tobytes()), payload)
        if part and stretches and get.counts:
            index.published.touch(names, index.clock_s)  # last, since it may evict
        return True

    def _slices(self, request_id: int, part: Part, stretches: list[Stretch]) -> Payload | None:
        index, rank, size = self._index, part.rank, part.slice_bytes
        starts, sums = array("Q"), array("Q")
        for _, segment, start, stop in stretches:
            ranks = segment.origin.ranks
            if part.offset + size > segment.origin.size or rank >= ranks:
                self.link.close("a slice outside its block")
                return None
            starts += segment.starts[start:stop]
            sums += segment.sums[start * ranks + rank : stop * ranks : ranks]
        extents = self._extents(starts, part)
        if size >= ZERO_COPY_BYTES:
            if request_id in self._unreleased:
                self.link.close("two requests with one id")
                return None
            loan, count = index.published.lend(stretches), max(len(starts), len(extents))
            self._unreleased[request_id] = _Unreleased(loan, count, self._node.loop.now)
            self._unreleased_extents += count
        index.stats.slices_out += len(starts)
        index.stats.bytes_out += len(starts) * size
        return Payload(self._node.region, extents, size, sums)

    def _take_back(self, request_id: int) -> None:
        if unreleased := self._unreleased.pop(request_id, None):
            self._unreleased_extents -= unreleased.extents
            self._index.published.take_back(unreleased.loan)
