"""A client's walks, lookups and reloads on a node."""

from array import array
from dataclasses import dataclass
from functools import partial
from itertools import compress, count
from math import inf
from operator import not_

from kvpact.keys.identity import ID_BYTES
from kvpact.net.links import ProtocolError
from kvpact.net.transfer import ZERO_COPY_BYTES, Payload
from kvpact.node.index.causes import causes_of
from kvpact.node.index.hiding import Hiding
from kvpact.node.index.listing import Loan, Stretch, stamps_in
from kvpact.node.index.peeks import peek
from kvpact.node.link.turns import Rank, Transfer, Turn
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.extents import lies_within, of_part, stored_extents
from kvpact.node.serve.batches import unpack_ids, unpack_stamps
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Attempt
from kvpact.node.serve.frames import slice_extents
from kvpact.node.serve.inventories import Inventories
from kvpact.node.serve.paging import PagedGet
from kvpact.node.serve.verdict_wait import VerdictWait
from kvpact.protocol import codes, details
from kvpact.protocol.messages import (
    HELD,
    MAX_OPEN_REQUESTS,
    PENDING,
    SUCCESSOR_BYTES,
    Answer,
    Drop,
    Get,
    Lookup,
    Part,
    Reach,
    Walk,
)
from kvpact.protocol.terms import MAX_TERM_S
from kvpact.sizes import ALL_PLAIN
from kvpact.timing import RECOVERY_S, SUSPECT_S

MIN_PROGRESS_BYTES = 1 << 20  # in RECOVERY_S, while one answer keeps blocks from being evicted
MAX_COPIED_BYTES = 8 << 20  # in one answer, which takes them from the node's own memory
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


def _asked(read: Lookup | Get, turn: Turn | None = None) -> tuple[list[bytes], "Numbers | None"]:
    """Its blocks and the stamps that it wants, or those of one turn."""
    blocks, wanted = read.blocks, read.wanted
    if turn:
        start, stop = turn.start, turn.start + turn.slices
        blocks, wanted = blocks[ID_BYTES * start : ID_BYTES * stop], wanted[8 * start : 8 * stop]
    ids = unpack_ids(blocks)
    return ids, unpack_stamps(wanted, len(ids))


def _cost_bytes(get: Get) -> int:
    return len(get.blocks) + len(get.wanted)


def _open_to_any(read: Walk | Lookup | Get) -> list[bytes]:
    """The blocks of which any write will do. Only for those is a verdict worth waiting for."""
    blocks, wanted = (unpack_ids(read.blocks), None) if isinstance(read, Walk) else _asked(read)
    return list(compress(blocks, map(not_, wanted))) if wanted else blocks


class Reloads:
    def __init__(self, channel: Channel, inventories: Inventories) -> None:
        self.cost_bytes = 0  # of the node's own memory
        self._channel, self._inventories = channel, inventories
        self._node, self._index = channel.node, channel.node.index
        self._transfers: dict[int, tuple[Transfer, Get]] = {}  # by the id of their `Get`
        self._unreleased: dict[int, _Unreleased] = {}  # by receipt
        self._paged: dict[int, tuple[PagedGet, Get]] = {}  # all open gets, if there are disks
        self._rank = Rank()
        self._receipts = count(1)

    @property
    def owes_receipts(self) -> bool:
        return bool(self._unreleased)

    def walk(self, walk: Walk) -> None:
        """It is answered at once. Only the walker can tell whether a PENDING block is worth waiting
        for, since another node may know that its offload is far from its verdict."""
        node, index = self._node, self._index
        if node.is_behind or node.is_unfit:  # this spares it the reload or offload too
            index.stats.shed_walks += 1
            nothing = bytes(len(walk.blocks) // ID_BYTES)
            refusal = Reach(walk.id, nothing, map_version=node.map_version, jammed=True)
            return self._channel.send(refusal)
        node.outbound.give_way(node.loop.now)
        blocks, order = unpack_ids(walk.blocks), index.order
        if len(walk.successors) != SUCCESSOR_BYTES * len(blocks):
            raise ProtocolError("a walk that does not add up")
        hiding = self._hiding(walk)
        held, tags = index.holdings(blocks, order, node.inbound.jobs, hiding)
        stamps = self._held_stamps(blocks, order, hiding) if hiding.hidden else None
        if walk.terms and walk.terms.is_peek:
            reach = peek(index.published, blocks, held)
        else:
            now, published = node.loop.now, index.published
            reach = published.walk(blocks, held, walk.successors, now, published.clock_s)
            if reach.forks:
                self._inventories.note_reach(reach, blocks)
        if stamps is not None:  # the latest writes are not those that it is to read
            reach.stamps = stamps
            node.dates.count(hiding)
        reach.causes = causes_of(index, blocks, held, bool(tags), hiding) if 0 in held else None
        reach.id, reach.map_version = walk.id, node.map_version
        _note_ends(reach, hiding)
        tenant = walk.terms.tenant if walk.terms else b""
        reach.offload_wait_s = node.offload_wait_s(tenant)
        reach.reload_wait_s = node.outbound.wait_for_s(tenant)
        reach.is_refilling = node.copying.may_lack(walk.blocks)  # they all have one place
        if tags:
            reach.arriving = sorted(tags & node.inbound.jobs.keys())
            reach.pending = sorted(tags - node.inbound.jobs.keys()) if PENDING in held else []
        reach.jammed = HELD in held and node.outbound.is_jammed and not reach.pending
        self._send_reach(walk, blocks, reach)
        if reach.pending:
            self._await_verdicts(walk, order, partial(self._walk_again, walk, reach, order))

    def lookup(self, lookup: Lookup) -> None:
        order = self._index.order
        if not self._look_up(lookup, order, lookup.patient):
            self._await_verdicts(lookup, order, partial(self._look_up, lookup, order))

    def get(self, get: Get) -> None:
        begun = self._paged or self._transfers
        if len(begun) + len(self._unreleased) >= MAX_OPEN_REQUESTS or get.id in begun:
            raise ProtocolError("too many unfinished requests")
        if get.part.slice_bytes < ZERO_COPY_BYTES:
            get.most_slices = min(get.most_slices, MAX_COPIED_BYTES // get.part.size)
        order = self._index.order
        if not self._begin(get, order, get.patient):
            self._await_verdicts(get, order, partial(self._begin, get, order))

    def drop(self, drop: Drop) -> None:
        """The damage may have happened on the way, or in the reader's own memory."""
        if not 0 < drop.stamp < 1 << 64:
            raise ProtocolError("a drop that names no write")
        published, write = self._index.published, ([drop.block], array("Q", [drop.stamp]))
        if (found := published.exactly(*write)) and (own := self._slices(drop.part, found)):
            own.mix_checksums()
            if own.sums[0] != drop.salt:
                if found[0][1].origin.pair:
                    published.damage.note(drop.stamp, published.clock_s)
                published.drop(*write)

    def release(self, receipt: int) -> None:
        if (unreleased := self._unreleased.pop(receipt, None)) is None:
            return
        self.cost_bytes -= unreleased.cost_bytes
        self._index.published.take_back(unreleased.loan)
        if unreleased.turn:
            self._end_turn(unreleased.get, unreleased.turn, moved=True)

    def withdraw(self, request_id: int) -> None:
        if paged := self._paged.pop(request_id, None):
            self.cost_bytes -= _cost_bytes(paged[1])
            paged[0].is_over = True
        self._leave_line(request_id)

    def close(self) -> None:
        for request_id in [*self._paged, *self._transfers]:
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

    def _leave_line(self, request_id: int) -> None:
        if found := self._transfers.pop(request_id, None):
            self.cost_bytes -= _cost_bytes(found[1])
            self._node.outbound.cut_short(found[0], self._node.loop.now)

    def _await_verdicts(self, read: Walk | Lookup | Get, order: int, attempt: Attempt) -> None:
        def writers() -> list[Channel]:
            awaited = self._index.awaited(_open_to_any(read), order, self._hiding(read))
            alive = [each for each in awaited if self._node.loop.now - each.heard_s < SUSPECT_S]
            return [sender for staging in alive for sender in staging.senders.values()]

        self._channel.attempt(VerdictWait(self._channel, attempt, writers))

    def _walk_again(self, walk: Walk, reach: Reach, order: int, may_wait: bool) -> bool:
        blocks, hiding = unpack_ids(walk.blocks), self._hiding(walk)
        if may_wait and self._index.awaited(blocks, order, hiding):
            return False
        reach.held, reach.pending = self._index.holdings(blocks, order, (), hiding)[0], []
        reach.stamps = self._held_stamps(blocks, order, hiding)
        reach.map_version = self._node.map_version
        _note_ends(reach, hiding)
        self._send_reach(walk, blocks, reach)
        return True

    def _hiding(self, read: Walk | Lookup | Get) -> Hiding:
        return self._channel.hiding(read.filter)

    def _held_stamps(self, blocks: list[bytes], order: int, hiding: Hiding) -> bytes:
        stamps = self._index.look_up(blocks, order, None, hiding)[1]
        return array("Q", filter(None, stamps)).tobytes()

    def _send_reach(self, walk: Walk, blocks: list[bytes], reach: Reach) -> None:
        if walk.terms and walk.terms.wait_s and (stamps := array("Q", reach.stamps)):
            index, held = self._index, list(compress(blocks, map(HELD[0].__eq__, reach.held)))
            ends_s = [
                self._node.dates.timer_at_end_s(own, stamp, walk.filter)
                for own, stamp in zip(index.keeper.keepings(held, stamps), stamps, strict=True)
                if own
            ]
            reach.lasts_s = min(ends_s, default=inf) - index.clock_s
        self._channel.send(reach)

    def _look_up(self, lookup: Lookup, order: int, may_wait: bool) -> bool:
        (blocks, wanted), hiding = _asked(lookup), self._hiding(lookup)
        outcome, stamps = self._index.look_up(blocks, order, wanted, hiding)
        if may_wait and codes.RIVAL_WRITE in outcome:
            return False
        answer = Answer(lookup.id, self._with_moves(blocks, outcome), stamps.tobytes())
        answer.cause = self._cause(blocks, wanted, outcome, hiding)
        _note_ends(answer, hiding)
        self._node.dates.count(hiding)
        self._channel.answer(answer)
        return True

    def _cause(
        self, blocks: list[bytes], wanted: "Numbers | None", outcome: bytes, hiding: Hiding
    ) -> int:
        """An exact key proves that its write was stored once."""
        at = len(outcome) - len(outcome.lstrip(codes.whole(codes.HIT)))
        if at == len(outcome):
            return 0
        unknown = details.LOST if wanted and wanted[at] else details.NEVER_STORED
        return max(
            causes_of(self._index, blocks[at : at + 1], b"\0", True, hiding), default=unknown
        )

    def _find(
        self, blocks: list[bytes], wanted: "Numbers | None", order: int, hiding: Hiding
    ) -> tuple[bytes, bytes, list[Stretch]]:
        """The codes and stamps of an answer, and where its hits are."""
        outcome, stretches = self._index.find(blocks, order, wanted, hiding)
        stamps = stamps_in(stretches, len(blocks)).tobytes()
        outcome = self._with_moves(blocks, outcome)
        if codes.WRONG_KEY in (hidden := hiding.hidden).values():
            pairs = zip(blocks, outcome, strict=True)
            outcome = bytes(
                codes.WRONG_KEY
                if (code, hidden.get(b)) == (codes.ABSENT, codes.WRONG_KEY)
                else code
                for b, code in pairs
            )
        return outcome, stamps, stretches

    def _with_moves(self, blocks: list[bytes], outcome: bytes) -> bytes:
        member = self._node.member
        if member and codes.ABSENT in outcome and (elsewhere := set(member.elsewhere(blocks))):
            outcome = bytes(
                codes.MOVED if code == codes.ABSENT and block in elsewhere else code
                for block, code in zip(blocks, outcome, strict=True)
            )
        return outcome

    def _begin(self, get: Get, order: int, may_wait: bool) -> bool:
        index = self._index
        if self._channel.link.closed:  # as in `_answer`
            return True
        if may_wait and index.awaited(_open_to_any(get), order, self._hiding(get)):
            return False
        if below := index.published.below:
            self._choose_writes(get, order)
            stream = below.stream(*_asked(get), is_use=True)
            paged = PagedGet(self._channel, get, stream, partial(self._serve, order=order))
            self._paged[get.id] = paged, get
            self.cost_bytes += _cost_bytes(get)
            paged.go_on()
        else:
            self._serve(get, order)
        return True

    def _choose_writes(self, get: Get, order: int) -> None:
        """A drive would bring each block's latest write, which may be hidden."""
        (blocks, wanted), hiding = _asked(get), self._hiding(get)
        if not (wanted and all(wanted)):
            stamps = self._index.look_up(blocks, order, wanted, hiding)[1]
            if hiding.hidden:
                get.wanted = array("Q", map(max, stamps, wanted or stamps)).tobytes()

    def _paging(self, get: Get) -> PagedGet | None:
        return self._paged[get.id][0] if get.id in self._paged else None

    def _serve(self, get: Get, order: int) -> bool:
        """True if it needed no turn, and so has been answered."""
        index, outbound, blocks = self._index, self._node.outbound, _asked(get)[0]
        size_bytes = get.awaited_bytes + len(blocks) * get.part.size
        small = len(blocks) <= get.most_slices and size_bytes <= outbound.unasked_bytes
        is_owed = (paged := self._paging(get)) and paged.is_owed
        if small or is_owed or not index.may_serve_any(blocks):  # a miss needs no turn
            self._answer(get, order, None)
            return True
        on_turn = partial(self._take_turn, get, order)
        on_shed = partial(self._channel.shed, get.id)
        shape = len(blocks), get.part.size, get.most_slices
        transfer = Transfer(*shape, on_turn, on_shed, self._rank)
        self._transfers[get.id] = transfer, get
        self.cost_bytes += _cost_bytes(get)
        self._channel.line_up(outbound, get.id, transfer, get.job)
        return False

    def _take_turn(self, get: Get, order: int, turn: Turn) -> None:
        if turn.timed:
            self._channel.time_round_trip(self._node.outbound)
        if (paged := self._paging(get)) and not paged.can_use(turn.start, turn.slices):
            self._leave_line(get.id)
            self._end_turn(get, turn, moved=False)
        elif not self._answer(get, order, turn):
            self._end_turn(get, turn, moved=False)

    def _end_turn(self, get: Get, turn: Turn, moved: bool) -> None:
        if turn.transfer.job:
            self._node.outbound.ended(turn, self._node.loop.now, moved)
            if turn.transfer.job is None:
                self._leave_line(get.id)
                if paged := self._paging(get):
                    paged.go_on()

    def _answer(self, get: Get, order: int, turn: Turn | None) -> bool:
        """False if the answer has no slices."""
        if self._channel.link.closed:  # an echo has found it broken, and nobody would end the loan
            return False
        index, (blocks, wanted) = self._index, _asked(get, turn)
        hiding = self._hiding(get)
        outcome, stamps, stretches = self._find(blocks, wanted, order, hiding)
        answer = Answer(get.id, outcome, stamps, turn.start if turn else 0)
        answer.cause = self._cause(blocks, wanted, outcome, hiding)
        _note_ends(answer, hiding)
        if paged := self._paging(get):
            answer.start += paged.first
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
            index.stats.bytes_out += payload.size
        if get.counts:
            hits = outcome.count(codes.HIT)
            self._node.dates.count(hiding)
            index.stats.hits += hits
            index.stats.misses += len(outcome) - hits
            for _, segment, start, stop in stretches:
                index.published.tenants.count_reloaded(segment, stop - start)
        self._channel.answer(answer, payload)
        if stretches and get.counts:
            index.published.touch(blocks, index.clock_s)  # last, since it may evict
        return payload is not None

    def _slices(self, part: Part, stretches: list[Stretch]) -> Payload | None:
        arena, starts, sums, any_coded = self._index.arena, array("Q"), array("Q"), False
        for _, segment, start, stop in stretches:
            if not lies_within(part, ranks := segment.origin.ranks, segment.origin.size):
                self._channel.link.close("a slice outside its block")
                return None
            starts += segment.starts[start:stop]
            sums += of_part(segment.sums[start * ranks : stop * ranks], ranks, part)
            any_coded |= bool(segment.sizes)
        if not any_coded:
            extents = slice_extents(arena, starts, part)
            return Payload(self._node.region, extents, part.slice_bytes, sums)
        extents, sizes = [], array("I")
        for _, segment, start, stop in stretches:
            own_extents, own_sizes = stored_extents(arena, segment, start, stop, part)
            extents += own_extents
            sizes += own_sizes
        if max(sizes) > part.slice_bytes:
            self._channel.link.close("a slice of another size than the stored one")
            return None
        sizes = sizes if min(sizes) < part.slice_bytes else ALL_PLAIN
        return Payload(self._node.region, extents, part.slice_bytes, sums, sizes=sizes)


def _note_ends(reply: Answer | Reach, hiding: Hiding) -> None:
    reply.any_expiring = hiding.any_expiring
    if hiding.any_expiring:
        reply.left_s = min(max(hiding.first_end_s - hiding.date_s, 0.0), MAX_TERM_S)
