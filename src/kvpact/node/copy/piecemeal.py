"""Handovers with a node of release 0.9, which carries the bytes inside `Hand` messages."""

from array import array
from collections.abc import Sequence

from msgspec.structs import replace

from kvpact.net._pump import gather, scatter
from kvpact.net.links import ProtocolError
from kvpact.node.copy.chores import Chore
from kvpact.node.copy.ends import Ends
from kvpact.node.copy.outcomes import GONE, IN_DOUBT, KEPT, SAVING, UNWANTED
from kvpact.node.copy.pieces import Cargo, has_terms, stored_sizes
from kvpact.node.copy.sender import Sender
from kvpact.node.copy.shelf import Berth, Lot, Write
from kvpact.protocol import codes, copies
from kvpact.protocol.copies import PIECE_BYTES, Hand, Handed, Known, Piece
from kvpact.timing import TICK_S

_AS_KEPT = bytes(
    {KEPT: 1, IN_DOUBT: 1, UNWANTED: 1, SAVING: copies.SAVING}.get(code, 0) for code in range(256)
)
_FROM_KEPT = bytes([codes.STORE_FULL, KEPT, SAVING]).ljust(256, codes.whole(codes.STORE_FULL))


def hand_over(ends: Ends, to: Sender, writes: Sequence[Write], map_id: bytes) -> Chore[bytes]:
    """As `Copier.give`."""
    outcome, done = bytearray([GONE]) * len(writes), 0
    while done < len(writes):
        lot = ends.shelf.lend(writes[done:], PIECE_BYTES)
        kept = yield from _hand(ends, to, lot, map_id)
        ends.shelf.take_back(lot)
        if kept is None:
            return bytes(outcome[:done]).ljust(len(writes), codes.whole(codes.MOVED))
        for number, code in zip(lot.numbers, kept, strict=True):
            outcome[done + number] = code
        done += lot.dealt
        yield 0.0 if lot.dealt else TICK_S / 8
    return bytes(outcome)


def ask_if_saved(to: Sender, writes: Sequence[Write], map_id: bytes) -> Chore[bytes]:
    """For writes that were SAVING."""
    answer = yield to.ask(Hand(map_id, [], list(writes)))
    agrees = answer and answer.map_id == map_id and len(answer.kept) == len(writes)
    return (answer.kept if agrees else bytes(len(writes))).translate(_FROM_KEPT)


def _hand(ends: Ends, to: Sender, lot: Lot, map_id: bytes) -> Chore[bytes | None]:
    """That node would ignore a block's terms, so it gets none that has any."""
    cargo, offset, kept = Cargo(lot.extents), 0, b""
    while not all(map(has_terms, lot.pieces)):
        pieces, start = [], 0
        for piece in lot.pieces:
            size = min(sum(stored_sizes(piece)) - offset, PIECE_BYTES)
            if not has_terms(piece):
                data = gather(ends.region.view, cargo.part(start + offset, size), size)
                pieces.append(replace(piece, offset=offset, data=data))
                ends.stats.copied_out_bytes += size
            start += size
        answer = first = yield to.ask(Hand(map_id, pieces))
        while answer and answer.wait and not answer.offset:  # for its disks, or another giver
            yield TICK_S
            answer = yield to.ask(Hand(map_id, []))
        if not first or first.map_id != map_id or first.offset not in (0, offset + PIECE_BYTES):
            return None
        if not 0 < (offset := first.offset) < cargo.size_bytes:
            kept = first.kept.translate(_FROM_KEPT)
            break
    outcome = b""
    for piece in lot.pieces:
        count = 0 if has_terms(piece) else len(piece.forks)
        own, kept = kept[:count].ljust(len(piece.forks), b"%c" % codes.UNSUPPORTED), kept[count:]
        outcome += own.replace(b"%c" % KEPT, b"%c" % IN_DOUBT) if piece.unsettled else own
    return outcome


class Taker:
    def __init__(self, ends: Ends) -> None:
        self._ends, self._shelf = ends, ends.shelf
        self._long: dict[object, tuple[Berth, int]] = {}  # by giver: a block, and its next offset

    def answer(self, giver: object, hand: Hand) -> Handed:
        """`giver` stands for its link. The caller has checked the map."""
        answer = Handed(hand.map_id, wait=self._shelf.is_behind)
        if hand.saving:
            ids, stamps = zip(*hand.saving, strict=True)
            known = Known(b"".join(ids), array("Q", stamps).tobytes(), on_disk=True)
            answer.kept = self._shelf.check(known, is_use=False).translate(_AS_KEPT)
        for piece in hand.pieces:
            if isinstance(kept := self.take(giver, piece), int):
                answer.offset = kept
                break
            answer.kept += kept.translate(_AS_KEPT)
        return answer

    def take(self, giver: object, piece: Piece) -> bytes | int:
        """What has become of its blocks, or else the offset that the giver should go on from."""
        now, sizes, offset = self._ends.network.loop.now, stored_sizes(piece), piece.offset
        size = min(sizes[0] - offset, PIECE_BYTES) if len(sizes) == 1 else sum(sizes)
        if size <= 0 or len(piece.data) != size or (offset and len(sizes) > 1):
            raise ProtocolError("a piece that does not add up")
        if (begun := self._long.get(giver)) and (_shape(begun[0].piece), begun[1]) == (
            _shape(piece),
            offset,
        ):
            berth = self._long.pop(giver)[0]
        else:
            self.forget(giver)
            if offset:
                return codes.whole(codes.INCOMPLETE_WRITE)
            berth = self._shelf.reserve(piece, now)
        extents = Cargo(berth.extents).part(offset, size)
        scatter(self._ends.region.view, extents, memoryview(piece.data))
        self._ends.stats.copied_in_bytes += size
        if offset + size == sum(sizes):
            return self._shelf.adopt(berth, now)
        self._shelf.hold(berth, now)
        self._long[giver] = berth, offset + size
        return offset + size

    def forget(self, giver: object) -> None:
        """Drops what is half-way in."""
        if begun := self._long.pop(giver, None):
            self._shelf.abandon(begun[0])


def _shape(piece: Piece) -> tuple[bytes, bytes, bytes, int, int]:
    return piece.ids, piece.stamps, piece.sizes, piece.block_bytes, piece.ranks
