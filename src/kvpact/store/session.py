"""One client's requests to a node."""

from array import array
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Protocol

from msgspec import msgpack

from kvpact import codes, crashpoints
from kvpact.sizes import Extent
from kvpact.store.arena import cut
from kvpact.store.index import Staging, Write
from kvpact.wire.links import Link, ProtocolError
from kvpact.wire.store_messages import (
    Answer,
    AskStats,
    Claim,
    Drop,
    Get,
    Hold,
    Part,
    Ping,
    Put,
    Reach,
    Release,
    Request,
    Retire,
    Settle,
    Walk,
)
from kvpact.wire.transfer import DISCARD, ZERO_COPY_BYTES, Payload

if TYPE_CHECKING:
    from kvpact.store.node import Node

READER_PATIENCE_S = 0.25
CLAIM_PATIENCE_S = 0.2
MAX_UNFINISHED = 1024  # a client's requests that wait, or whose answer it has not released
STALL_S = 10.0
MIN_PROGRESS_BYTES = 1 << 20  # in STALL_S, while one answer keeps blocks from being evicted
EXTENT_COST_BYTES = 128  # of the node's own memory, for each extent of an unreleased answer
WAITER_COST_BYTES = 32 << 10
MAX_UNCOUNTED_BYTES = 256 << 10  # copies count as backlog only once they are flushed

_decode = msgpack.Decoder(Request).decode
_encode = msgpack.Encoder().encode


class Blocks(Protocol):
    """The calls that name a block: the index's own, or a fence's in front of it."""

    def find(self, block: bytes, order: int) -> Write | int: ...

    def claim(
        self, staging: Staging, position: int, block: bytes, now: float
    ) -> tuple[int, int]: ...

    def stage(
        self, staging: Staging, position: int, block: bytes, rank: int, now: float
    ) -> Write | int: ...

    def drop(self, block: bytes, stamp: int) -> None: ...


@dataclass(slots=True, eq=False)
class Waiter:
    """A request that waits for the verdict on a rival's write."""

    session: "Session"
    request: Get | Claim | Walk
    order: int
    deadline_s: float


@dataclass(slots=True)
class _Loan:
    """Blocks that the kernel may still be sending from."""

    writes: list[Write]
    extents: int
    checked_s: float
    progress: int | None = None


class Session:
    def __init__(self, node: "Node", connection: Link) -> None:
        self.connection = connection
        self.waiting = 0
        self._node = node
        self._index = node.index
        self._blocks = node.blocks
        self._lent: dict[int, _Loan] = {}
        self._lent_extents = 0
        self._uncounted_bytes = 0
        self._progress = -1
        self._progress_s = 0.0

    def on_frame(self, message: memoryview, sums: "array[int]", slice_bytes: int) -> Payload | None:
        request, node = _decode(message), self._node
        self._index.stats.requests += 1
        match request:
            case Put():
                return self._put(request, sums, slice_bytes)
            case Get():
                self._ask(request, READER_PATIENCE_S if request.patient else 0)
            case Settle():
                self._index.settle(request.tag, request.codes, node.loop.now)
                node.settled = True
                crashpoints.reach("published")
                if request.id:
                    self._send(Answer(request.id))
            case Walk():
                self._ask(request, READER_PATIENCE_S)
            case Hold():
                held = bytes(self._index.hold(tag, node.loop.now) for tag in request.tags)
                self._send(Answer(request.id, held))
            case Release():
                self._take_back(request.id)
            case Claim():
                if len(request.positions) != len(request.blocks):
                    raise ProtocolError("positions and blocks differ in number")
                self._ask(request, CLAIM_PATIENCE_S)
            case Drop():
                self._blocks.drop(request.block, request.stamp)
            case Ping():
                self._send(Answer(request.id))
            case Retire():
                if not self._index.retire(request.generation):
                    raise ProtocolError("a generation that cannot be retired")
                self._send(Answer(request.id))
            case AskStats():
                self.connection.send(_encode(node.stats()))
                node.sessions.charge(self)
        return None

    def on_close(self, cause: str) -> None:
        self._node.sessions.remove(self)
        for request_id in list(self._lent):
            self._take_back(request_id)

    def backlog_bytes(self) -> int:
        """About how much memory its unfinished requests hold, apart from the arena."""
        bookkeeping = self._lent_extents * EXTENT_COST_BYTES + self.waiting * WAITER_COST_BYTES
        return self.connection.queued_bytes + bookkeeping

    def check_progress(self, now: float) -> None:
        """A client that stops half-way must not keep space for ever."""
        connection = self.connection
        progress = connection.progress() if self._lent or connection.busy else -1
        if progress < 0 or progress != self._progress:
            self._progress, self._progress_s = progress, now
        elif now - self._progress_s > STALL_S:
            connection.close("stalled")
        if loan := next(iter(self._lent.values()), None):
            if loan.progress is None or progress - loan.progress >= MIN_PROGRESS_BYTES:
                loan.progress, loan.checked_s = progress, now
            elif now - loan.checked_s > STALL_S:
                connection.close("keeps an answer without reading it")

    def answer(self, request: Get | Claim | Walk, order: int, may_wait: bool) -> bool:
        """Answer, unless `may_wait` and a rival's write is in the way."""
        if isinstance(request, Claim):
            return self._claim(request, may_wait)
        find = self._blocks.find
        found = [find(block, order) for block in request.blocks]
        if may_wait and codes.RIVAL_WRITE in found:
            return False
        if isinstance(request, Walk):
            held = next((n for n, f in enumerate(found) if isinstance(f, int)), len(found))
            capacity_bytes = self._index.stats.capacity_bytes
            self._send(Reach(request.id, held, capacity_bytes=capacity_bytes))
        else:
            self._serve(request, found)
        return True

    def _ask(self, request: Get | Claim | Walk, patience_s: float) -> None:
        if self.waiting + len(self._lent) > MAX_UNFINISHED or request.id in self._lent:
            raise ProtocolError("too many unfinished requests")
        self._require_same_store(request.map_version)
        order = self._index.order
        if not self.answer(request, order, patience_s > 0):
            self.waiting += 1
            self._node.waiters.append(
                Waiter(self, request, order, self._node.loop.now + patience_s)
            )
            self._node.sessions.charge(self)

    def _require_same_store(self, map_version: int) -> None:
        """A node restarted without its `--join` holds no lease, so it must not serve that store."""
        if (map_version > 0) != self._node.in_map:
            raise ProtocolError("one side uses a map in etcd, and the other a fixed list")

    def _send(self, answer: Answer | Reach, payload: Payload | None = None) -> None:
        self.connection.send(_encode(answer), payload)
        if payload and payload.slice_bytes < ZERO_COPY_BYTES:
            self._uncounted_bytes += payload.slice_bytes * len(payload.sums)
            if self._uncounted_bytes > MAX_UNCOUNTED_BYTES:
                self._uncounted_bytes = 0
                self.connection.flush()
        self._node.sessions.charge(self)

    def _take_back(self, request_id: int) -> None:
        if loan := self._lent.pop(request_id, None):
            self._lent_extents -= loan.extents
            self._release(loan.writes)

    def _release(self, writes: list[Write]) -> None:
        for write in writes:
            self._index.release(write)

    def _put(self, put: Put, sums: "array[int]", slice_bytes: int) -> Payload:
        index, part, offload, now = self._index, put.part, put.offload, self._node.loop.now
        if not (
            len(put.positions) == len(put.blocks) == len(sums)
            and part.slice_bytes == slice_bytes
            and part.rank < offload.ranks
            and part.offset + slice_bytes <= offload.block_bytes
        ):
            raise ProtocolError("a put that does not match its frame")
        self._require_same_store(put.map_version)
        staging, stage = index.begin(offload, now), self._blocks.stage
        rank, offset = part.rank, part.offset
        rooms: list[Write | int] = []
        extents: list[Extent] = []
        stamps = []
        for position, block in zip(put.positions, put.blocks, strict=True):
            code, stamp = staging if isinstance(staging, int) else codes.STAGED, 0
            if put.if_absent:
                if not isinstance(staging, int):
                    code, stamp = self._blocks.claim(staging, position, block, now)
                stamps.append(stamp)
            room: Write | int = code
            if code == codes.STAGED and not isinstance(staging, int):
                room = stage(staging, position, block, rank, now)
            rooms.append(room)
            if isinstance(room, int):
                extents.append((DISCARD, slice_bytes))
            else:
                extents += cut(room.extents, offset, slice_bytes)
        arrived = partial(self._staged, put, rooms, stamps, sums)
        return Payload(self._node.region, extents, slice_bytes, sums, 0, arrived)

    def _staged(
        self, put: Put, rooms: list[Write | int], stamps: list[int], sums: "array[int]", whole: bool
    ) -> None:
        if not whole:
            self._release([room for room in rooms if isinstance(room, Write)])
            return
        index, rank = self._index, put.part.rank
        outcome = bytes(
            [
                room if isinstance(room, int) else index.staged(room, rank, checksum)
                for room, checksum in zip(rooms, sums, strict=True)
            ]
        )
        index.stats.slices_in += len(rooms)
        index.stats.bytes_in += len(rooms) * put.part.slice_bytes
        self._send(Answer(put.id, outcome, stamps))
        if crashpoints.armed:
            self.connection.flush()
            crashpoints.reach("completed" if codes.STORED in outcome else "staged")

    def _claim(self, claim: Claim, may_wait: bool) -> bool:
        now = self._node.loop.now
        staging, decide = self._index.begin(claim.offload, now), self._blocks.claim
        answers = [
            (staging, 0) if isinstance(staging, int) else decide(staging, at, block, now)
            for at, block in zip(claim.positions, claim.blocks, strict=True)
        ]
        outcome = bytes(code for code, _ in answers)
        if may_wait and codes.RIVAL_WRITE in outcome and codes.STAGED not in outcome:
            return False
        self._send(Answer(claim.id, outcome, [stamp for _, stamp in answers]))
        return True

    def _serve(self, get: Get, found: list[Write | int]) -> None:
        answer = Answer(
            get.id,
            bytes([f if isinstance(f, int) else codes.HIT for f in found]),
            [0 if isinstance(f, int) else f.stamp for f in found],
        )
        part, heat = get.part, self._node.heat
        writes = [f for f in found if not isinstance(f, int)] if part else []
        if part and (get.counts or not part.rank):
            self._index.stats.hits += len(writes)
            self._index.stats.misses += len(found) - len(writes)
            for write in writes:
                self._index.touch(write.block)
            heat.note(answer.stamps)
        if heat.hot and writes:
            answer.hot = heat.hot.intersection(answer.stamps).difference(get.held)
        if get.held:
            held = set(get.held)
            writes = [write for write in writes if write.stamp not in held]
        self._send(answer, self._slices(get.id, part, writes) if part and writes else None)

    def _slices(self, request_id: int, part: Part, writes: list[Write]) -> Payload:
        rank, offset, size = part.rank, part.offset, part.slice_bytes
        extents: list[Extent] = []
        for write in writes:
            if offset + size > write.size or rank >= len(write.sums):
                self.connection.close("a slice outside its block")
                return Payload(self._node.region, [], size, array("Q"))
            extents += cut(write.extents, offset, size)
        if size >= ZERO_COPY_BYTES:
            loan = self._lent.setdefault(request_id, _Loan([], 0, self._node.loop.now))
            loan.writes += writes
            loan.extents += len(extents)
            self._lent_extents += len(extents)
            for write in writes:
                write.holds += 1
        self._index.stats.slices_out += len(writes)
        self._index.stats.bytes_out += len(writes) * size
        return Payload(self._node.region, extents, size, array("Q", [w.sums[rank] for w in writes]))
