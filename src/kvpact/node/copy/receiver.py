"""A taker's end of all the links that bring it blocks.

A parcel takes its room when it is let in, and only a few are let in at a time. So however many
givers there are, they evict little ahead of their bytes, and none while the disks are behind.
`moves.py` says when they may evict at all.
"""

from array import array
from collections import OrderedDict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from math import inf
from typing import Protocol

from msgspec import Struct

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.net.links import ProtocolError
from kvpact.net.transfer import DISCARD, Payload
from kvpact.node.copy.ends import Ends
from kvpact.node.copy.moves import Moves
from kvpact.node.copy.outcomes import PUT_OFF
from kvpact.node.copy.pieces import MAX_FRAME_UNITS, UNIT_BYTES, Cargo, count_writes, stored_sizes
from kvpact.node.copy.shelf import Berth
from kvpact.node.link.turns import Rank, Transfer, Turn, Turns
from kvpact.node.memory._native import is_detached
from kvpact.node.memory.arena import Numbers
from kvpact.protocol import codes
from kvpact.protocol.copies import Check, Load, Parcel
from kvpact.protocol.messages import MAX_OPEN_REQUESTS, Answer, Grant, Job, Release, Shed

MOST_LET_IN = 8  # parcels that nobody waits for
LET_IN_SHARE = 1 / 16  # of the capacity; with so much reserved, no further one is let in


class Peer(Protocol):
    """A link to this node."""

    store_id: bytes
    has_doubted: bool  # it has brought a `Doubt`

    @property
    def round_trip_s(self) -> float: ...

    def send(self, message: Struct) -> None: ...

    def answer(self, answer: Answer) -> None: ...

    def time_round_trip(self, turns: Turns) -> None: ...


@dataclass(slots=True, eq=False)
class _Arriving:
    peer: Peer
    parcel: Parcel
    size_bytes: int
    berths: list[Berth] = field(default_factory=list)  # once it is let in, like the next two
    cargo: Cargo | None = None
    transfer: Transfer | None = None
    begun_bytes: int = 0


@dataclass(slots=True)
class _Giver:
    number: int
    rank: Rank = field(default_factory=Rank)
    parcels: dict[int, _Arriving] = field(default_factory=dict)


class Receiver:
    def __init__(self, ends: Ends, moves: Moves) -> None:
        self.map_version = 0
        self.views: set[bytes] = set()  # as in `Check`: those that the node shares now
        self.elsewhere: Callable[[list[bytes]], Collection[bytes]] = lambda _: ()  # as in `Member`
        self.is_parting: Callable[[], bool] = bool  # it may have said that it has nothing left
        self.is_checking = self.is_moving_in = False
        self._ends, self._shelf, self._loop = ends, ends.shelf, ends.network.loop
        self._moves = moves
        self._givers: dict[Peer, _Giver] = {}
        self._line: OrderedDict[_Arriving, None] = OrderedDict()
        self._let_in: dict[_Arriving, None] = {}
        self._numbers = count(1)

    @property
    def is_idle(self) -> bool:
        return not (self._line or self._let_in)

    def check(self, check: Check) -> bytes:
        total = sum([count_writes(known.ids, known.stamps) for known in check.writes])
        if check.view and check.view not in self.views:
            return codes.whole(codes.MOVED) * total
        self.is_checking = True
        shelf, memory = self._shelf, self._ends.region.view
        outcomes = [
            shelf.compare(known, memory) if known.digests else shelf.check(known, check.is_use)
            for known in check.writes
        ]
        self.is_checking = False
        return _if_saved(b"".join(outcomes))

    def announce(self, peer: Peer, parcel: Parcel) -> None:
        if (giver := self._givers.get(peer)) is None:
            giver = self._givers[peer] = _Giver(next(self._numbers))
        if len(giver.parcels) >= MAX_OPEN_REQUESTS or parcel.id in giver.parcels:
            raise ProtocolError("too many unfinished requests")
        size = sum([sum(stored_sizes(piece)) for piece in parcel.pieces])
        arriving = giver.parcels[parcel.id] = _Arriving(peer, parcel, size)
        if not parcel.is_urgent:
            self._line[arriving] = None
        elif not self._turn_away(arriving):
            self._admit(arriving)

    def load(self, peer: Peer, load: Load, sums: Numbers, size: int) -> Payload:
        payload = Payload(self._ends.region, [(DISCARD, size)], size, sums)
        if len(sums) != 1 or not size:
            raise ProtocolError("a load that is not one slice")
        if (giver := self._givers.get(peer)) is None or load.id not in giver.parcels:
            return payload  # of a parcel that was shed
        arriving = giver.parcels[load.id]
        transfer, left = arriving.transfer, arriving.size_bytes - arriving.begun_bytes
        if not (arriving.cargo and transfer and transfer.turns):
            raise ProtocolError("a load without a turn")
        if size != min(transfer.turns[0].slices * UNIT_BYTES, left):
            raise ProtocolError("a load that does not match its turn")
        payload.extents = arriving.cargo.part(arriving.begun_bytes, size)
        payload.arrived = partial(self._arrived, arriving, transfer.turns[0], size)
        arriving.begun_bytes += size
        return payload

    def withdraw(self, peer: Peer, request_id: int) -> None:
        if (giver := self._givers.get(peer)) and (arriving := giver.parcels.get(request_id)):
            self._end(arriving)

    def forget(self, peer: Peer) -> None:
        """Its link has closed."""
        if giver := self._givers.get(peer):
            for arriving in list(giver.parcels.values()):
                self._end(arriving)
            del self._givers[peer]

    def turn(self) -> None:
        while self._line and self._has_room():
            parcel = (arriving := next(iter(self._line))).parcel
            if parcel.is_move and not self._shelf.knows_room(parcel.pieces):
                return
            if not self._turn_away(arriving):
                if parcel.is_move and not self._shelf.make_room(parcel.pieces):
                    return
                self._admit(self._line.popitem(last=False)[0])

    def tick(self) -> None:
        """A giver that stalls loses its link, and so its room."""
        for arriving in self._let_in:
            for berth in arriving.berths:
                self._shelf.hold(berth, self._loop.now)

    def is_owed_by(self, peer: Peer) -> bool:
        """Whether it has a turn whose bytes have not come."""
        parcels = self._givers[peer].parcels.values() if peer in self._givers else ()
        return any(each.transfer and each.transfer.turns for each in parcels)

    def _has_room(self) -> bool:
        """A giver that is late with its turns keeps no other out, unless room is short."""
        spare = [each for each in self._let_in if not each.parcel.is_urgent]
        moving = [each for each in spare if not self._givers[each.peer].rank.lapsed]
        share = sum([each.size_bytes for each in spare]) / self._shelf.capacity_bytes
        return len(moving) < MOST_LET_IN and share < LET_IN_SHARE and not self._shelf.is_behind

    def _belongs_here(self, parcel: Parcel) -> bool:
        """One of a pair may lie anywhere, since `pairs.py` then sees to it."""
        if parcel.view:
            return parcel.view in self.views
        if parcel.map_version > self.map_version:  # so it cannot know what it has to give
            return False
        if self.is_parting():
            return False
        singles = [piece for piece in parcel.pieces if not (piece.keeping and piece.keeping.pair)]
        return not any(self.elsewhere(split_ids(piece.ids)) for piece in singles)

    def _turn_away(self, arriving: _Arriving) -> bool:
        """False if there is no reason to."""
        parcel, now = arriving.parcel, self._loop.now
        if not self._belongs_here(parcel):
            self._finish(arriving)
            return True
        if is_detached() or (parcel.is_move and self._shelf.lacks_a_drive(parcel.pieces)):
            self._end(arriving)
            arriving.peer.send(Answer(parcel.id, _for_all(parcel, codes.NODE_UNHEALTHY)))
            return True
        if not parcel.is_urgent and (
            distance := self._moves.puts_off(self._shelf.free_share_with(parcel.pieces), now)
        ):
            self._end(arriving)
            outcome = _for_all(parcel, PUT_OFF)
            arriving.peer.send(Answer(parcel.id, outcome, distance.to_bytes(8)))
            return True
        return False

    def _admit(self, arriving: _Arriving) -> None:
        parcel, size, now = arriving.parcel, arriving.size_bytes, self._loop.now
        self._let_in[arriving] = None
        arriving.berths = berths = self._shelf.reserve_all(parcel, now)
        if not any(berth.staging for berth in berths):
            return self._finish(arriving)
        giver, shed = self._givers[arriving.peer], partial(self._shed, arriving)
        arriving.cargo = Cargo([extent for berth in berths for extent in berth.extents])
        shape = -(-size // UNIT_BYTES), min(size, UNIT_BYTES), MAX_FRAME_UNITS
        arriving.transfer = Transfer(*shape, partial(self._grant, arriving), shed, giver.rank)
        arriving.transfer.round_trip_s = arriving.peer.round_trip_s
        job = Job(next(self._numbers).to_bytes(ID_BYTES), size, inf, 1, replica=giver.number)
        if not self._turns(arriving).add(arriving.transfer, job, now):
            shed()

    def _turns(self, arriving: _Arriving) -> Turns:
        return self._ends.inbound.turns(arriving.parcel.is_urgent)

    def _grant(self, arriving: _Arriving, turn: Turn) -> None:
        if turn.timed:
            arriving.peer.time_round_trip(self._turns(arriving))
        arriving.peer.send(Grant(arriving.parcel.id, turn.slices))

    def _shed(self, arriving: _Arriving) -> None:
        self._end(arriving)
        arriving.peer.send(Shed(arriving.parcel.id, for_deadline=False))

    def _arrived(self, arriving: _Arriving, turn: Turn, size: int, whole: bool) -> None:
        if whole:  # or else its link is closing
            self._ends.stats.copied_in_bytes += size
            self._turns(arriving).ended(turn, self._loop.now)
            arriving.peer.send(Release(arriving.parcel.id))
            if arriving.begun_bytes == arriving.size_bytes and arriving in self._let_in:
                self._finish(arriving)

    def _finish(self, arriving: _Arriving) -> None:
        parcel, now = arriving.parcel, self._loop.now
        outcome = _for_all(parcel, codes.MOVED)
        if self._belongs_here(parcel):
            berths, arriving.berths = arriving.berths, []
            self._note_ages(arriving.peer, parcel)
            self.is_moving_in = parcel.is_move
            how = now, parcel.is_urgent, parcel.is_move
            outcome = _if_saved(b"".join([self._shelf.adopt(each, *how) for each in berths]))
            self.is_moving_in = False
        self._end(arriving)
        arriving.peer.send(Answer(parcel.id, outcome))

    def _note_ages(self, peer: Peer, parcel: Parcel) -> None:
        for piece in parcel.pieces:
            if piece.is_served or not peer.has_doubted:
                self._ends.quarantine.note_new(peer.store_id, array("Q", piece.stamps))
            else:
                self._ends.quarantine.note_old()

    def _end(self, arriving: _Arriving) -> None:
        del self._givers[arriving.peer].parcels[arriving.parcel.id]
        self._line.pop(arriving, None)
        self._let_in.pop(arriving, None)
        if arriving.transfer:
            self._turns(arriving).remove(arriving.transfer, self._loop.now)
            arriving.transfer = None
        while arriving.berths:
            self._shelf.abandon(arriving.berths.pop())


def _if_saved(outcome: bytes) -> bytes:
    """See `volume/detaching.py`."""
    return codes.whole(codes.NODE_UNHEALTHY) * len(outcome) if is_detached() else outcome


def _for_all(parcel: Parcel, code: int) -> bytes:
    return codes.whole(code) * sum([len(piece.forks) for piece in parcel.pieces])
