"""How blocks follow their range. Pure: the clock is given.

One rule: a node gives every block that its map assigns elsewhere to the owner, and deletes it once
the owner has confirmed. That needs no saved state, so it goes on after any restart, and it covers
joins, drains, returns and old directories alike.

No block is lost, because a *taker* confirms only blocks that it owns, by the very map that the
*giver* has from asking until deleting. So the taker can give a block on only later, and not to that
giver. No write fails, because a giver goes on taking writes of a range until its new owner has
that map.

A taker with disks confirms a block from the giver's disk only once a power cut would spare it. The
giver goes on meanwhile, and asks about such blocks again.

A write follows once it has its verdict. If its writer has long been silent it follows in doubt,
since it may have been reported `stored`. The giver keeps that one too, so that it can still act on
the verdict. But it may be about to leave the store by then, so it also has the verdict's sender
tell all other nodes.

A giver sends one message at a time and rests as long as it took, and a taker lets one giver go on
at a time. So a handover uses about half of a link, and builds no long queue on it.
"""

import struct
from collections import OrderedDict
from collections.abc import Callable, Sequence
from itertools import chain, compress
from math import inf

from kvpact.cluster.errands import Errand, Question
from kvpact.cluster.map.registry import Report
from kvpact.cluster.map.storemap import StoreMap, Volume
from kvpact.cluster.timing import (
    HURRIED_ROUND_S,
    LONGEST_ROUND_S,
    PIECE_S,
    SHORTEST_REST_S,
    TURN_S,
)
from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.node.copy.shelf import Shelf, Write
from kvpact.protocol.messages import MAX_BATCH_BLOCKS, SAVING, Hand, Handed, Piece
from kvpact.protocol.stamps import first_stamp
from kvpact.timing import COMMIT_S, TICK_S

MAX_PASSED_ON = 1 << 19  # offloads; a node holds no more orphans than this
_WRITE = struct.Struct(f"<{ID_BYTES}sQ")


class Ranges:
    """The ranges whose blocks a node takes, by its latest map."""

    def __init__(self, node: Volume) -> None:
        self.map: StoreMap | None = None
        self.is_member = False
        self.owned: frozenset[int] = frozenset()
        self.leaving: set[int] = set()  # lost, but their new owners may not know that yet
        self.closed = 0  # how often it has stopped taking some
        self._node, self._mask = node, 0

    def follow(self, current: StoreMap) -> None:
        """Until the map knows that it has moved, ranks bring it the share of its address too."""
        node, count = self._node, len(current.owners)
        own = {
            number
            for number, member in enumerate(current.members)
            if member.name == node.name or member.address == node.address
        }
        taken = {h for i in self.owned | self.leaving for h in range(i, count, self._mask + 1)}
        self.owned = frozenset(i for i, owner in enumerate(current.owners) if owner in own)
        self.leaving = taken - self.owned
        if not own or count <= self._mask:  # no rank with this map would ask it first
            self.close(set(self.leaving))
        self.map, self.is_member, self._mask = current, bool(own), count - 1

    def close(self, ranges: set[int]) -> None:
        self.leaving -= ranges
        self.closed += 1

    def of(self, block: bytes) -> int:
        return int.from_bytes(block[:4], "little") & self._mask

    def takes(self, index: int) -> bool:
        return index in self.owned or index in self.leaving

    def elsewhere(self, blocks: list[bytes]) -> set[bytes]:
        places = memoryview(b"".join(blocks)).cast("I")[:: ID_BYTES // 4]
        mask, owned, leaving = self._mask, self.owned, self.leaving
        others = {p for p in set(places) if p & mask not in owned and p & mask not in leaving}
        return set(compress(blocks, map(others.__contains__, places))) if others else set()


class Giver:
    def __init__(self, name: str, ranges: Ranges, shelf: Shelf, clock: Callable[[], float]) -> None:
        self._name, self._ranges, self._shelf, self._clock = name, ranges, shelf, clock
        # The writes that it has yet to give, by their owners' addresses. They are in the order of
        # the scan, so that the blocks of one offload stay together.
        self._strays: dict[str, bytearray] = {}
        self._stray_ranges: set[int] = set()
        self._copied: set[Write] = set()  # in doubt, and confirmed since it last closed a range
        self._scanned: object = None  # the state that the last scan began in, unless it found some
        self._listed_in = -1, 0  # `Ranges.closed`, and the count of ranges, as of `_strays`
        self._clean_since = -1  # `Ranges.closed`, when it had nothing left to give
        self._returns = 0  # of the shelf's drives, as of the last scan
        self._owed_s = 0.0  # of rest
        # By `first_stamp`, which a copy's tag shares. An earlier process may have passed on any.
        self._passed_on = OrderedDict.fromkeys(map(first_stamp, shelf.awaited()))

    def has_passed_on(self, tag: bytes) -> bool:
        return first_stamp(tag) in self._passed_on

    @property
    def is_idle(self) -> bool:
        return self._clean_since == self._ranges.closed and not self._ranges.leaving

    def report(self) -> Report:
        ranges = self._ranges
        if (current := ranges.map) is None:
            return Report()
        if self.is_idle:
            return Report(clean_at=current.version)
        unlisted = ranges.leaving.union(self._stray_ranges if self._is_listed(current) else ())
        unlisted -= ranges.owned | current.held_by(self._name)
        return Report(0, tuple(sorted(unlisted)), len(current.owners)) if unlisted else Report()

    def run(self) -> Errand[None]:
        gap_s = 0.0
        while True:
            current, gave = self._ranges.map, False
            if current and self._ranges.is_member:
                yield from self._close_ranges(current)
                yield from self._look_for_strays(current)
                for address in list(self._strays):
                    gave |= yield from self._give(current, address)
            is_stuck = self._strays and not gave and current is self._ranges.map
            gap_s = min(max(2 * gap_s, HURRIED_ROUND_S), LONGEST_ROUND_S) if is_stuck else 0.0
            yield None
            yield 0.0 if gave else gap_s or HURRIED_ROUND_S

    def _is_listed(self, current: StoreMap) -> bool:
        return self._listed_in == (self._ranges.closed, len(current.owners))

    def _close_ranges(self, current: StoreMap) -> Errand[None]:
        for address, ranges in _by_owner(current, sorted(self._ranges.leaving)).items():
            if current is self._ranges.map and (yield from self._hand(current, address, [])):
                self._ranges.close(set(ranges))

    def _look_for_strays(self, current: StoreMap) -> Errand[None]:
        """A stray appears only when a range is closed, when a write there gets its verdict or
        becomes an orphan's, or when a drive returns."""
        ranges, shelf, closed = self._ranges, self._shelf, self._ranges.closed
        if shelf.returns != self._returns:
            self._returns, self._scanned = shelf.returns, None
        if self._is_listed(current) and (self._strays or self._scanned == (closed, set(), [])):
            return
        unsettled = ranges.elsewhere(list(shelf.unsettled()))
        orphaned = shelf.orphaned(ranges.elsewhere)
        if (state := (closed, unsettled, orphaned)) != self._scanned or not self._is_listed(
            current
        ):
            self._copied.intersection_update(orphaned if self._is_listed(current) else ())
            uncopied = [write for write in orphaned if write not in self._copied]
            strays: dict[str, bytearray] = {}
            found, nodes, mask = set[int](), current.nodes, len(current.owners) - 1
            for writes in chain([uncopied], shelf.scan(ranges.elsewhere)):
                for block, stamp in writes:
                    found.add(index := int.from_bytes(block[:4], "little") & mask)
                    owner = nodes[current.owners[index]]
                    strays.setdefault(owner, bytearray()).extend(_WRITE.pack(block, stamp))
                yield 0.0
            self._strays, self._stray_ranges, self._listed_in = strays, found, (closed, mask + 1)
            self._scanned = None if strays else state
        self._clean_since = -1 if unsettled or self._strays else closed

    def _give(self, current: StoreMap, address: str) -> Errand[bool]:
        """Whether it got rid of any. The next scan finds those that the taker has no room for, and
        those that have another owner by now."""
        left, gave, offset = self._strays[address], False, 0
        answer: Handed | None = None
        saving, saved_s = list[Write](), self._clock()
        while left and current is self._ranges.map and not (answer and answer.wait and not offset):
            batch = list(_WRITE.iter_unpack(left[: MAX_BATCH_BLOCKS * _WRITE.size]))
            due = [at for at, (block, _) in enumerate(batch) if self._owner_of(block) == address]
            if not due:
                del left[: len(batch) * _WRITE.size]
                yield 0.0
                continue
            # The first message only asks for the turn.
            dealt, pieces = (
                self._shelf.read([batch[at] for at in due], offset) if answer else (0, [])
            )
            asked_s = self._clock()
            if not (answer := (yield from self._hand(current, address, pieces))):
                break
            if dealt and not (offset := answer.offset):
                sent = [(write, piece.unsettled) for piece in pieces for write in writes_of(piece)]
                kept = list(compress(sent, _is_done(answer)))
                saving += [write for write, _ in compress(sent, map(SAVING.__eq__, answer.kept))]
                self._shelf.drop([write for write, in_doubt in kept if not in_doubt])
                self._copied.update(write for write, in_doubt in kept if in_doubt)
                del left[: (due[dealt - 1] + 1) * _WRITE.size]
                gave |= bool(kept)
            yield self._rest_s(self._clock() - asked_s)
            if saving and not offset and self._clock() > saved_s + COMMIT_S:
                gave |= yield from self._drop_when_saved(current, address, saving)
                saved_s = self._clock()
        gave |= yield from self._drop_when_saved(current, address, saving)
        if not left:
            del self._strays[address]
        return gave

    def _drop_when_saved(
        self, current: StoreMap, address: str, saving: list[Write]
    ) -> Errand[bool]:
        """Whether it got rid of any. The next scan finds those that the taker has lost."""
        gave = False
        while asked := saving[:MAX_BATCH_BLOCKS]:
            if not (answer := (yield from self._hand(current, address, [], asked))):
                saving.clear()
                break
            self._shelf.drop(saved := list(compress(asked, _is_done(answer))))
            saving[: len(asked)] = compress(asked, map(SAVING.__eq__, answer.kept))
            gave |= bool(saved)
            yield TICK_S if SAVING in answer.kept else 0.0
        return gave

    def _owner_of(self, block: bytes) -> str:
        """Its address, unless this node takes the block itself."""
        current, index = self._ranges.map, self._ranges.of(block)
        if current is None or self._ranges.takes(index):
            return ""
        return current.members[current.owners[index]].address

    def _hand(
        self, current: StoreMap, address: str, pieces: list[Piece], saving: Sequence[Write] = ()
    ) -> Errand[Handed | None]:
        """None unless both nodes have that map throughout."""
        packed_id = current.id.pack()
        for doubt in filter(None, (piece.unsettled for piece in pieces)):
            self._passed_on[first_stamp(doubt.tag)] = None
            if len(self._passed_on) > MAX_PASSED_ON:
                self._passed_on.popitem(last=False)
        answer = yield Question(address, Hand(packed_id, pieces, list(saving)), PIECE_S)
        agrees = isinstance(answer, Handed) and answer.map_id == packed_id
        return answer if agrees and current is self._ranges.map else None

    def _rest_s(self, took_s: float) -> float:
        self._owed_s += took_s
        rest_s = self._owed_s if self._owed_s > SHORTEST_REST_S else 0.0
        self._owed_s -= rest_s
        return rest_s


class Taker:
    def __init__(self, ranges: Ranges, shelf: Shelf, clock: Callable[[], float]) -> None:
        self._ranges, self._shelf, self._clock = ranges, shelf, clock
        self._turn: tuple[object, float] = None, -inf  # whose, and until when

    def answer(self, giver: object, hand: Hand) -> Handed:
        """`giver` stands for its link. Pieces are taken out of turn too, since they are here."""
        current, now = self._ranges.map, self._clock()
        if current is None or hand.map_id != current.id.pack() or not self._ranges.is_member:
            return Handed()
        if now > self._turn[1]:
            self._turn = giver, now + TURN_S
        answer = Handed(hand.map_id, wait=giver is not self._turn[0] or self._shelf.is_behind)
        answer.kept = self._shelf.check(hand.saving)
        for piece in hand.pieces:
            if not self._ranges.owned.issuperset(map(self._ranges.of, split_ids(piece.ids))):
                return Handed()
            if isinstance(kept := self._shelf.write(giver, piece), int):
                answer.offset = kept
                break
            answer.kept += bytes(kept)
        return answer

    def forget(self, giver: object) -> None:
        self._shelf.forget(giver)
        if giver is self._turn[0]:
            self._turn = None, -inf


def _is_done(answer: Handed) -> list[bool]:
    return [0 < kept < SAVING for kept in answer.kept]


def writes_of(piece: Piece) -> list[Write]:
    return list(zip(split_ids(piece.ids), memoryview(piece.stamps).cast("Q"), strict=True))


def _by_owner(current: StoreMap, ranges: list[int]) -> dict[str, list[int]]:
    by_owner: dict[str, list[int]] = {}
    for index in ranges:
        by_owner.setdefault(current.members[current.owners[index]].address, []).append(index)
    return by_owner
