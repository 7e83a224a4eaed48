"""Brings a range's blocks to its new owner, after a join or a drain. Pure: the clock is given.

The range opens at once, and its *taker* fetches the blocks from its *giver* meanwhile. A copy is
never a replaced write, for two reasons:

- The giver offers blocks only once it has served by the map that moved them, so it begins no more
  writes of them. It holds back a block until each write that it had begun has its verdict.
- The taker counts a copy as older than any write of its own. So it refuses the copy of a block that
  it holds, or has lost since it had the range. Only a process that was there before the range
  moved can know that, so any other takes no copies.

A node asks one question at a time, answers one taker at a time, and rests as long as each answer
took. So copies use at most half of a link, and build no long queue on it.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import takewhile
from math import inf
from random import Random
from typing import NamedTuple, Protocol

from msgspec import structs

from kvpact.membership.fence import SHOWS_RANGES, salt_of
from kvpact.membership.registry import Snapshot
from kvpact.membership.storemap import Era, Move, StoreMap
from kvpact.membership.timing import (
    HURRIED_ROUND_S,
    LEASE_S,
    LONGEST_ROUND_S,
    PIECE_S,
    ROUND_S,
    SHORTEST_REST_S,
    SILENT_GIVER_S,
    UNSETTLED_S,
)
from kvpact.store.batches import unpack_ids
from kvpact.store.segment import salted
from kvpact.wire.links import Refusal
from kvpact.wire.store_messages import MAX_BATCH_BLOCKS, PIECE_BYTES, AskCopies, Copies, Piece

MAX_PIECES = 32  # in one answer, which keeps each node busy for a few milliseconds


class Shelf(Protocol):
    """A node's blocks, by their names in its index."""

    def scan(self) -> Iterator[list[bytes]]:
        """All that it holds throughout, a few milliseconds' work at a time."""

    def unsettled(self) -> set[bytes]:
        """Those with a write that has begun, and has no verdict."""

    def read(self, names: list[bytes], offset: int) -> tuple[int, Piece | None]:
        """How many of the names it has dealt with, and a piece of those of them that it holds."""

    def drop(self, names: list[bytes]) -> None: ...

    def note_map(self) -> None:
        """The node has just followed etcd's map, so it has had no range of a later one."""

    def watch(self, watching: bool) -> None:
        """Begin afresh to note which blocks it loses, or stop and drop what is half-way in."""

    def write(self, names: list[bytes], piece: Piece) -> int | None:
        """Returns the offset that it wants next, or None if it has finished with these blocks."""

    @property
    def has_lost_track(self) -> bool:
        """It may have lost blocks that it has not noted, and so takes no more copies."""

    @property
    def is_unsure(self) -> bool:
        """It has only just come to suspect a snapshot, which may yet prove wrong. Whatever it
        gave or took meanwhile would be lost."""


class Couriers(Protocol):
    def ask(
        self, giver: str, store_id: bytes, ask: AskCopies, done: Callable[[Copies | Refusal], None]
    ) -> None:
        """`done` is called once, later, and within PIECE_S."""

    def hang_up(self) -> None: ...

    def later(self, delay_s: float, call: Callable[[], None]) -> None: ...


class Handover:
    def __init__(
        self,
        store: str,
        address: str,
        shelf: Shelf,
        couriers: Couriers,
        clock: Callable[[], float],
        rng: Random,
    ) -> None:
        self._store, self._address, self._shelf = store, address, shelf
        self._clock, self._rng = clock, rng
        self._store_id = b""
        self._seen: float = inf  # no process at this socket has served by a later version
        self._map: StoreMap | None = None  # that it last followed
        self._serves = False  # by that map
        self._givings: dict[bytes, _Giving] = {}  # by `Move.by`
        self._turn = "", -inf  # whose, and until when
        self._taking = _Taking(shelf, couriers, clock)
        self._followed = 0  # that map's version, once its moves have begun

    @property
    def copied(self) -> int:
        """It awaits no more blocks of the maps up to this version. Any thread may ask."""
        followed = self._followed  # first, or a move could begin unseen
        return min([followed, *(move.version - 1 for move in self._taking.moves)])

    @property
    def misses_giver(self) -> bool:
        """So it wants whole snapshots, to see if that is restarting. Any thread may ask."""
        return self._taking.misses_giver

    def follow(self, snapshot: Snapshot, serves: bool) -> None:
        """Call it in one step with putting that snapshot's lease and permit into force. `serves`
        says that it gave a lease."""
        if (current := snapshot.map) is None:
            return
        if current is not self._map:
            self._begin(current)
        if self._seen < inf:
            self._seen = max(self._seen, current.version)
        elif snapshot.is_from_etcd:
            self._seen = current.version
        if snapshot.is_from_etcd:
            self._shelf.note_map()
            self._taking.restarting = snapshot.restarting.keys()
        if serves:
            self._taking.leased_until_s = self._clock() + LEASE_S
        if serves and not self._serves:
            self._serves = True
            self._serve(current, snapshot.records[self._address].contents_id)

    def answer(self, ask: AskCopies) -> Copies:
        if (giving := self._givings.get(ask.moved_by)) is None:
            return Copies(ready=False)
        if self._shelf.is_unsure or (ask.taker != self._turn[0] and self._clock() < self._turn[1]):
            return Copies(wait=True)
        answer = giving.answer(ask, self._clock())
        self._turn = ask.taker, -inf if answer.wait or answer.done else self._clock() + 2 * PIECE_S
        return answer

    def _begin(self, current: StoreMap) -> None:
        if (store_id := current.store_id(self._store)) != self._store_id:
            self._store_id, self._seen = store_id, inf
        own = [move for move in current.moves if move.taker == self._address]
        own = list(filter(current.stands, own))
        self._taking.add([move for move in own if move.version > self._seen])
        self._taking.keep_only(own)
        given = {move.by for move in current.moves}
        self._givings = {by: giving for by, giving in self._givings.items() if by in given}
        self._map, self._serves, self._followed = current, False, current.version

    def _serve(self, current: StoreMap, contents_id: str) -> None:
        eras, given = _eras(current), defaultdict[bytes, list[Move]](list)
        for move in current.moves:
            if move.giver == self._address and move.by not in self._givings:
                given[move.by].append(move)
        for by, moves in given.items():
            listing = self._rng.getrandbits(62)
            self._givings[by] = _Giving(moves, eras, contents_id, self._shelf, listing)
        self._taking.start(self._store_id, contents_id, eras)


def _eras(current: StoreMap) -> list[Era]:
    return list(dict.fromkeys((current.plain_era, current.placed_era)))


class _Source(NamedTuple):
    """What the giver's names of some ranges were made with."""

    salt: bytes
    era: int  # an index into `_eras`
    takers: dict[int, str]  # by range


class _Giving:
    """Where names do not show their ranges, other blocks are offered too, and none is dropped.
    Those copies get ids that nobody asks for, and are evicted."""

    def __init__(
        self, moves: list[Move], eras: list[Era], contents_id: str, shelf: Shelf, listing: int
    ) -> None:
        takers = defaultdict[int, dict[int, str]](dict)
        for move in moves:
            takers[move.since].update(dict.fromkeys(move.ranges, move.taker))
        self._sources = [
            _Source(salt_of(contents_id, since, era), number, takers[since])
            for since in takers
            for number, era in enumerate(eras)
        ]
        self._mask, self._shelf, self._listing = moves[0].of - 1, shelf, listing
        self._lists = defaultdict[str, list[tuple[bytes, _Source]]](list)  # by taker
        self._unsettled: set[bytes] = set()  # when the list was begun
        self._making = self._make_lists()
        self._settle_by_s = inf
        self._is_exact, self._last_era = contents_id.startswith(SHOWS_RANGES), len(eras) - 1
        self._dropped = defaultdict[str, int](int)  # up to where in each list

    def answer(self, ask: AskCopies, now: float) -> Copies:
        start, offset = (ask.start, ask.offset) if ask.listing == self._listing else (0, 0)
        answer = Copies(listing=self._listing, first=start, next=start)
        self._settle_by_s = min(self._settle_by_s, now + UNSETTLED_S)
        if next(self._making, False):
            return answer
        listed = self._lists.get(ask.taker, [])
        if self._is_exact:  # or they would go along again, if the range returned and moved on
            taken, self._dropped[ask.taker] = listed[self._dropped[ask.taker] : start], start
            self._shelf.drop([name for name, source in taken if source.era == self._last_era])
        answer.done = start >= len(listed)
        if batch := listed[start : start + MAX_BATCH_BLOCKS]:
            self._offer(answer, batch, offset, now, self._is_exact and ask.shows_ranges)
        return answer

    def _offer(
        self,
        answer: Copies,
        batch: list[tuple[bytes, _Source]],
        offset: int,
        now: float,
        one_era: bool,
    ) -> None:
        """With `one_era`, a copy that is made for the first era does for both."""
        names = [name for name, _ in batch]
        if not self._unsettled.isdisjoint(names):
            self._unsettled &= self._shelf.unsettled()
            if names[0] in self._unsettled:
                answer.wait = now < self._settle_by_s
                answer.next += not answer.wait
                return
            names = list(takewhile(lambda name: name not in self._unsettled, names))
        at = size_bytes = 0
        while at < len(names) and len(answer.pieces) < MAX_PIECES:
            source = batch[at][1]
            stop = next((n for n in range(at, len(names)) if batch[n][1] is not source), len(names))
            finished, piece = stop - at, None
            if not (one_era and source.era):
                finished, piece = self._shelf.read(names[at:stop], offset)
            if piece:
                size_bytes += piece.block_bytes * len(unpack_ids(piece.ids))
                if answer.pieces and size_bytes > PIECE_BYTES:
                    break
                piece.ids = b"".join(_with(source.salt, piece.ids))
                answer.pieces.append((source.era, piece))
            at += finished
            if size_bytes > PIECE_BYTES // 2:  # or it would often read one in vain
                break
        answer.next += at

    def _make_lists(self) -> Iterator[bool]:
        """Unsettled blocks come last, and may not be held yet."""
        self._unsettled = self._shelf.unsettled()
        last = set(self._unsettled)
        for names in self._shelf.scan():
            self._list([name for name in names if name not in last])
            yield True
        self._list(sorted(last))

    def _list(self, names: list[bytes]) -> None:
        places = [int.from_bytes(name[:4], "little") for name in names]
        for source in self._sources:
            mix = int.from_bytes(source.salt[:4], "little")
            for name, place in zip(names, places, strict=True):
                if taker := source.takers.get((place ^ mix) & self._mask):
                    self._lists[taker].append((name, source))


@dataclass(eq=False)
class _Errand:
    """For all that one giver has of one map's moves."""

    move: Move  # any of them
    ask: AskCopies
    salts: Sequence[bytes] = ()  # by era, once the node has served by that map


class _Taking:
    def __init__(self, shelf: Shelf, couriers: Couriers, clock: Callable[[], float]) -> None:
        self._shelf, self._couriers, self._clock = shelf, couriers, clock
        self._errands: list[_Errand] = []  # replaced, never changed in place; the next is first
        self._store_id = b""
        self._is_asking = False  # or resting before it does
        self._gap_s = 0.0  # after an answer that got no further
        self._owed_s = 0.0  # of rest
        # Spent in vain since each giver last answered, and since any did. A pause hardly counts.
        self._silent_s, self._all_silent_s = defaultdict[str, float](float), 0.0
        self.restarting: Container[str] = ()  # so etcd's map says when to give up on them
        self.leased_until_s = -inf

    @property
    def moves(self) -> list[Move]:
        return [errand.move for errand in self._errands]

    @property
    def misses_giver(self) -> bool:
        return any(self._silent_s.get(move.giver, 0) > PIECE_S for move in self.moves)

    def add(self, moves: list[Move]) -> None:
        if moves and not self._errands:
            self._shelf.watch(True)
            self._silent_s, self._all_silent_s = defaultdict(float), 0.0
        distinct = {(move.by, move.giver): move for move in moves}.values()
        new = [_Errand(move, AskCopies(move.by, move.taker)) for move in distinct]
        self._errands = self._errands + new

    def start(self, store_id: bytes, contents_id: str, eras: list[Era]) -> None:
        self._store_id = store_id
        for errand in self._errands:
            if not errand.salts:
                errand.salts = [salt_of(contents_id, errand.move.version, era) for era in eras]
                errand.ask.shows_ranges = contents_id.startswith(SHOWS_RANGES)
        if not self._is_asking:
            self._ask()

    def keep_only(self, moves: list[Move]) -> None:
        kept = {(move.by, move.giver) for move in moves}
        self._drop([e for e in self._errands if (e.move.by, e.move.giver) not in kept])

    def _drop(self, ended: list[_Errand]) -> None:
        self._errands = [errand for errand in self._errands if errand not in ended]
        if ended and not self._errands:
            self._shelf.watch(False)

    def _ask(self) -> None:
        errand = next((errand for errand in self._errands if errand.salts), None)
        self._is_asking = errand is not None
        if errand:
            heard = partial(self._heard, errand, self._clock())
            self._couriers.ask(errand.move.giver, self._store_id, errand.ask, heard)
        else:
            self._couriers.hang_up()

    def _heard(self, errand: _Errand, asked_s: float, answer: Copies | Refusal) -> None:
        rest_s = min(self._clock() - asked_s, PIECE_S)
        if errand not in self._errands:
            return self._couriers.later(0, self._ask)
        if self._shelf.is_unsure:  # it asks for the same again
            return self._couriers.later(ROUND_S, self._ask)
        giver, took_s = errand.move.giver, rest_s
        if isinstance(answer, Copies) and answer.ready and not answer.wait:
            self._gap_s = 0.0
            self._take(errand, answer)
            self._owed_s += rest_s
            rest_s = self._owed_s if self._owed_s > SHORTEST_REST_S else 0
            self._owed_s -= rest_s
        else:
            self._gap_s = min(max(2 * self._gap_s, HURRIED_ROUND_S / 2), LONGEST_ROUND_S)
            self._errands = sorted(self._errands, key=lambda other: other is errand)
            rest_s = self._gap_s
        if isinstance(answer, Copies) and answer.ready:
            self._silent_s[giver] = self._all_silent_s = 0.0
        elif self._clock() > self.leased_until_s:  # a giver needs etcd too, to serve by that map
            self._silent_s, self._all_silent_s = defaultdict(float), 0.0
        elif giver not in self.restarting:
            self._silent_s[giver] += took_s + rest_s
            self._all_silent_s += took_s + rest_s
        is_last = answer.done if isinstance(answer, Copies) else answer.final
        if self._shelf.has_lost_track or self._all_silent_s > SILENT_GIVER_S:
            self._drop(self._errands)
        elif self._silent_s[giver] > SILENT_GIVER_S:
            self._drop([other for other in self._errands if other.move.giver == giver])
        elif is_last:
            self._drop([errand])
        self._couriers.later(rest_s, self._ask)

    def _take(self, errand: _Errand, answer: Copies) -> None:
        ask, offset = errand.ask, None
        for era, piece in answer.pieces:  # a part of a block comes alone
            if era < len(errand.salts):
                offset = self._shelf.write(_with(errand.salts[era], piece.ids), piece)
        start = answer.next if offset is None else answer.first
        errand.ask = structs.replace(ask, listing=answer.listing, start=start, offset=offset or 0)


def _with(salt: bytes, packed: bytes) -> list[bytes]:
    """Names from ids, or ids from names."""
    return salted(packed, salt * len(unpack_ids(packed)))
