"""A client's walks, lookups and reloads on a node."""

from array import array
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import TYPE_CHECKING

from kvpact import codes
from kvpact.identity import ID_BYTES
from kvpact.store.batches import unpack_ids
from kvpact.store.extents import slice_extents
from kvpact.store.published import Loan, Stretch
from kvpact.store.staging import NOT_SERVED
from kvpact.store.turns import Rank, Transfer, Turn
from kvpact.store.verdict_wait import VerdictWait
from kvpact.timing import RECOVERY_S, SUSPECT_S
from kvpact.wire.links import ProtocolError
from kvpact.wire.store_messages import (
    MAX_OPEN_REQUESTS,
    PENDING,
    SUCCESSOR_BYTES,
    Answer,
    Drop,
    Get,
    Lookup,
    Part,
    Purge,
    Reach,
    Tenure,
    Walk,
)
from kvpact.wire.transfer import ZERO_COPY_BYTES, Payload

if TYPE_CHECKING:
    from kvpact.store.session import Attempt, Session

MIN_PROGRESS_BYTES = 1 << 20  # in RECOVERY_S, while one answer keeps blocks from being evicted
EXTENT_COST_BYTES = 128  # of the node's own memory, for each extent of an unreleased answer


@dataclass(slots=True)
class _Unreleased:
    """An answer that its reader has yet to confirm."""

    get: Get
    turn: Turn | None
    loan: Loan  # of blocks that the kernel may still be sending from the arena
    cost_bytes: int
    checked_s: float
    progress: int | None = None


class Reloads:
    def __init__(self, session: "Session") -> None:
        self.cost_bytes = 0  # of the node's own memory
        self._session = session
        self._node, self._index = session.node, session.node.index
        self._transfers: dict[int, tuple[Transfer, Get]] = {}  # by the id of their `Get`
        self._unreleased: dict[int, _Unreleased] = {}  # by receipt
        self._rank = Rank()
        self._receipts = count(1)

    @property
    def owes_receipts(self) -> bool:
        return bool(self._unreleased)

    def walk(self, walk: Walk) -> None:
        """It is answered at once. Only the walker can tell whether a PENDING block is worth waiting
        for, since another node may know that its offload is far from its verdict."""
        node, index = self._node, self._index
        node.outbound.give_way(node.loop.now)
        names, order = self._names(walk.blocks, walk.tenure), index.order
        if len(walk.successors) != SUCCESSOR_BYTES * len(names):
            raise ProtocolError("a walk that does not add up")
        if NOT_SERVED in names:
            return self._session.answer(Answer(walk.id))
        held, tags = index.holdings(names, order, node.inbound.jobs)
        reach = index.published.walk(names, held, walk.successors, node.loop.now, index.clock_s)
        reach.id, reach.copy_pass = walk.id, node.purges.pass_to_give(index.clock_s)
        reach.offload_wait_s, reach.reload_wait_s = node.offload_wait_s, node.outbound.wait_s
        reach.arriving = sorted(tags & node.inbound.jobs.keys())
        reach.pending = sorted(tags - node.inbound.jobs.keys()) if PENDING in held else []
        self._session.send(reach)
        if reach.pending:
            self._await_verdicts(walk, order, partial(self._walk_again, walk, reach, order))

    def lookup(self, lookup: Lookup) -> None:
        order = self._index.order
        if not self._look_up(lookup, order, lookup.patient):
            self._await_verdicts(lookup, order, partial(self._look_up, lookup, order))

    def get(self, get: Get) -> None:
        unfinished = len(self._transfers) + len(self._unreleased)
        if unfinished >= MAX_OPEN_REQUESTS or get.id in self._transfers:
            raise ProtocolError("too many unfinished requests")
        order = self._index.order
        if not self._begin(get, order, get.patient):
            self._await_verdicts(get, order, partial(self._begin, get, order))

    def drop(self, drop: Drop) -> None:
        names = self._session.held_names([drop.block], drop.tenure)
        if names is None or (drop.part is None and self._node.fence and NOT_SERVED in names):
            # Nothing more is acknowledged on it, so a withdrawal comes again, or goes elsewhere.
            return self._session.link.close("the node's map does not give it a block to be dropped")
        if drop.part is None:
            self._index.withdraw_in_doubt(names[0], drop.stamp)
        for stretch in self._index.published.stretches(names):
            _, segment, start, _ = stretch
            if segment.stamps[start] == drop.stamp and not self._is_sound(drop, stretch):
                self._index.withdraw(names)

    def purge(self, purge: Purge) -> None:
        node, index = self._node, self._index
        node.purges.purge(unpack_ids(purge.blocks), node.placed_salts, index.clock_s)
        if index.published.is_reading:  # so the purge comes again, on another link
            return self._session.link.close("the node has yet to read which copies it holds")
        knows_later = node.fence is not None and node.fence.map_version > purge.map_version
        self._session.answer(Answer(purge.id, codes.whole(codes.NODE_UNHEALTHY) * knows_later))

    def _is_sound(self, drop: Drop, stretch: Stretch) -> bool:
        """The damage may have happened on the way, or in the reader's own memory."""
        if drop.part is None:
            return False
        if own := self._slices(drop.part, [stretch]):
            own.mix_checksums()
        return own is None or own.sums[0] == drop.salt

    def release(self, receipt: int) -> None:
        if (unreleased := self._unreleased.pop(receipt, None)) is None:
            return
        self.cost_bytes -= unreleased.cost_bytes
        self._index.published.take_back(unreleased.loan)
        if unreleased.turn:
            self._end_turn(unreleased.get, unreleased.turn, moved=True)

    def withdraw(self, request_id: int) -> None:
        if found := self._transfers.pop(request_id, None):
            self.cost_bytes -= len(found[1].blocks)
            self._node.outbound.cut_short(found[0], self._node.loop.now)

    def close(self) -> None:
        for request_id in list(self._transfers):
            self.withdraw(request_id)
        for receipt, unreleased in list(self._unreleased.items()):
            if unreleased.turn:  # which has not arrived, and so says nothing of the link's speed
                self._node.outbound.remove(unreleased.turn.transfer, self._node.loop.now)
            self.release(receipt)

    def keeps_an_answer(self, progress: int, now: float) -> bool:
        """Whether its oldest answer is unreleased although the link has long had little to do."""
        if (oldest := next(iter(self._unreleased.values()), None)) is None:
            return False
        if oldest.progress is None or progress - oldest.progress >= MIN_PROGRESS_BYTES:
            oldest.progress, oldest.checked_s = progress, now
        return now - oldest.checked_s > RECOVERY_S

    def _names(self, blocks: bytes, tenure: Tenure) -> list[bytes]:
        return self._session.names(unpack_ids(blocks), tenure, to_read=True)

    def _await_verdicts(self, read: Walk | Lookup | Get, order: int, attempt: "Attempt") -> None:
        def writers() -> "list[Session]":
            hiding = self._index.awaited(self._names(read.blocks, read.tenure), order)
            alive = [each for each in hiding if self._node.loop.now - each.heard_s < SUSPECT_S]
            return [sender for staging in alive for sender in staging.senders.values()]

        self._session.attempt(VerdictWait(self._session, attempt, writers))

    def _walk_again(self, walk: Walk, reach: Reach, order: int, may_wait: bool) -> bool:
        names = self._names(walk.blocks, walk.tenure)
        if may_wait and self._index.awaited(names, order):
            return False
        reach.held, reach.pending = self._index.holdings(names, order, ())[0], []
        self._session.send(reach)
        return True

    def _look_up(self, lookup: Lookup, order: int, may_wait: bool) -> bool:
        outcome, _ = self._index.find(self._names(lookup.blocks, lookup.tenure), order)
        if may_wait and codes.RIVAL_WRITE in outcome:
            return False
        self._session.answer(Answer(lookup.id, outcome))
        return True

    def _begin(self, get: Get, order: int, may_wait: bool) -> bool:
        index, outbound, names = (
            self._index,
            self._node.outbound,
            self._names(get.blocks, get.tenure),
        )
        if self._session.link.closed:  # as in `_answer`
            return True
        if may_wait and index.awaited(names, order):
            return False
        size_bytes = get.awaited_bytes + len(names) * get.part.slice_bytes
        small = len(names) <= get.most_slices and size_bytes <= outbound.unasked_bytes
        if small or not index.published.holds_any(names):  # a miss needs no turn
            self._answer(get, order, names, None)
            return True
        on_turn = partial(self._take_turn, get, order)
        on_shed = partial(self._session.shed, get.id)
        shape = len(names), get.part.slice_bytes, get.most_slices
        transfer = Transfer(*shape, on_turn, on_shed, self._rank)
        self._transfers[get.id] = transfer, get
        self.cost_bytes += len(get.blocks)
        self._session.line_up(outbound, get.id, transfer, get.job)
        return True

    def _take_turn(self, get: Get, order: int, turn: Turn) -> None:
        if turn.timed:
            self._session.time_round_trip(self._node.outbound)
        blocks = get.blocks[turn.start * ID_BYTES : (turn.start + turn.slices) * ID_BYTES]
        if not self._answer(get, order, self._names(blocks, get.tenure), turn):
            self._end_turn(get, turn, moved=False)

    def _end_turn(self, get: Get, turn: Turn, moved: bool) -> None:
        if turn.transfer.job:
            self._node.outbound.ended(turn, self._node.loop.now, moved)
            if turn.transfer.job is None:
                self.withdraw(get.id)

    def _answer(self, get: Get, order: int, names: list[bytes], turn: Turn | None) -> bool:
        """False if the answer has no slices."""
        if self._session.link.closed:  # an echo has found it broken, and nobody would end the loan
            return False
        index = self._index
        outcome, stretches = index.find(names, order)
        stamps = array("Q", bytes(8 * len(outcome)))
        for at, segment, start, stop in stretches:
            stamps[at : at + stop - start] = segment.stamps[start:stop]
        answer = Answer(get.id, outcome, stamps.tobytes(), turn.start if turn else 0)
        payload = self._slices(get.part, stretches) if stretches else None
        lent = get.part.slice_bytes >= ZERO_COPY_BYTES
        if payload and (turn or lent):
            loan = index.published.lend(stretches if lent else [])
            cost_bytes = EXTENT_COST_BYTES * max(len(payload.sums), len(payload.extents))
            answer.receipt = next(self._receipts)
            now = self._node.loop.now
            self._unreleased[answer.receipt] = _Unreleased(get, turn, loan, cost_bytes, now)
            self.cost_bytes += cost_bytes
        if payload:
            index.stats.slices_out += len(payload.sums)
            index.stats.bytes_out += len(payload.sums) * payload.slice_bytes
        if get.counts:
            hits = outcome.count(codes.HIT)
            index.stats.hits += hits
            index.stats.misses += len(outcome) - hits
        self._session.answer(answer, payload)
        if stretches and get.counts:
            index.published.touch(names, index.clock_s)  # last, since it may evict
        return payload is not None

    def _slices(self, part: Part, stretches: list[Stretch]) -> Payload | None:
        index, rank, size = self._index, part.rank, part.slice_bytes
        starts, sums = array("Q"), array("Q")
        for _, segment, start, stop in stretches:
            ranks = segment.origin.ranks
            if part.offset + size > segment.origin.size or rank >= ranks:
                self._session.link.close("a slice outside its block")
                return None
            starts += segment.starts[start:stop]
            sums += segment.sums[start * ranks + rank : stop * ranks : ranks]
        return Payload(self._node.region, slice_extents(index.arena, starts, part), size, sums)
