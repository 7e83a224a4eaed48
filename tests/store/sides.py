"""Two nodes' real indexes and copiers, whose messages move only when a test says so."""

from collections import deque
from random import Random
from types import SimpleNamespace

from indexes import Disk, served, store
from msgspec import msgpack, structs

from kvpact.cluster.map.shares import first_map, renumbered
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.node.handover import Giver, Ranges, answer_hand
from kvpact.cluster.node.layout import Mapped
from kvpact.net._pump import gather, scatter
from kvpact.node.copy.ends import Ends, Way
from kvpact.node.copy.service import Copying
from kvpact.node.copy.shelf import Shelf
from kvpact.node.link.turns import Turns
from kvpact.node.quarantine.withholding import Quarantine
from kvpact.protocol.copies import Hand, Load, Parcel
from kvpact.protocol.messages import Answer, NodeGreeting, Ping
from kvpact.protocol.requests import decode_request
from kvpact.protocol.version import LEVEL
from kvpact.protocol.vouching import Doubt
from kvpact.timing import TICK_S

CAPACITY_BYTES = 4 << 20
PIECE_BYTES = 256 << 10  # a block of this size is a long one
STORE = b"s" * 16
VOLUMES = Volume("a", "a:1"), Volume("b", "b:1")


def giving_all_to(name, after=0):
    """A map that lists no holder."""
    first = first_map(VOLUMES, Random(0))
    owners = ("ab".index(name),) * len(first.owners)
    return renumbered(structs.replace(first, owners=owners), after, Random(after))


class Wire:
    """A giver's link, and its attempt to open that."""

    host, least_round_trip_s = "taker", 0.0

    def __init__(self, opened):
        self.opened, self.far, self.frames, self.is_abandoned = opened, None, deque(), False

    def send(self, message, payload=None):
        self.frames.append((decode_request(message), payload))

    def flush(self):
        pass

    def progress(self):
        return 0

    def abandon(self):
        self.is_abandoned = True
        if self.far:
            self.far.side.copying.receiver.forget(self.far)


class FarEnd:
    """The taker's session."""

    round_trip_s, store_id, has_doubted = 0.0, STORE, False

    def __init__(self, side):
        self.side, self.replies = side, deque()
        self.send = self.answer = self.replies.append

    def time_round_trip(self, turns):
        pass

    def read(self, request, sent):
        copying = self.side.copying
        match request:
            case Load():
                into = copying.receiver.load(self, request, sent.sums, sent.slice_bytes)
                data = gather(sent.region.view, sent.extents, sent.size)
                scatter(into.region.view, into.extents, memoryview(data))
                into.arrived(True)
            case Hand():
                self.send(answer_hand(self.side.ranges, request))
            case Doubt():
                self.has_doubted = True
            case Ping():
                self.send(Answer(request.id))
            case _:
                copying.answer(self, STORE, request)


class Side:
    """Stands for a node."""

    speaks = in_force = LEVEL

    def __init__(self, name, disk=None, capacity_bytes=CAPACITY_BYTES, rig=None):
        """With a `disk.tiers.Rig`, it has that one's blocks."""
        self.disk, self._volume = disk or Disk(cells=2000), VOLUMES["ab".index(name)]
        self.index = rig.index if rig else self.disk.open(capacity_bytes)
        view = rig.memory if rig else memoryview(bytearray(capacity_bytes))
        self.region, self.loop, self._wires = (
            SimpleNamespace(view=view),
            SimpleNamespace(now=0.0),
            [],
        )
        self.date = 0.0
        clock = (lambda: rig.now) if rig else (lambda: self.date)
        self.shelf = Shelf(self.index, rig and rig.tier, clock, lambda: self.in_force)
        ways, process = [Way.beside(Turns(1)) for _ in range(2)], id(self).to_bytes(16)
        self.quarantine, stats = Quarantine(self.index.published.revoked), self.index.stats
        self.ends = Ends(self, process, self.region, self.shelf, self.quarantine, stats, *ways)
        self.copying = Copying(self.ends, str, self.index.published.revoked)
        self.ranges = Ranges(self._volume)
        self.giver = Giver(STORE, self.ranges, self.copying)
        self.copying.copier.chores.start(self.giver.run())

    def follow(self, current):
        self.ranges.follow(current)
        own = self._volume.name, self._volume.address
        self.copying.follow(STORE, Mapped(current, *own, self.ranges.owned), True)

    def dial(self, address, purpose, greeting, opened, failed):
        self._wires.append(wire := Wire(opened))
        return wire

    def store(self, blocks, size):
        stamps = store(self.index, blocks, size)
        self.fill(blocks, stamps)
        return stamps

    def fill(self, blocks, stamps):
        for stamp, extents, _ in served(self.index, blocks, stamps).values():
            data = Random(stamp).randbytes(sum(size for _, size in extents))
            scatter(self.region.view, extents, memoryview(data))

    def contents(self, blocks, stamps=()):
        return {
            block: (stamp, sums, gather(self.region.view, extents, sum(n for _, n in extents)))
            for block, (stamp, extents, sums) in served(self.index, blocks, stamps).items()
        }

    def piece(self, writes):
        lot = self.shelf.lend(list(writes), CAPACITY_BYTES)
        self.shelf.take_back(lot)
        (piece,) = lot.pieces
        return piece

    def hear_of(self, piece):
        """Raises ProtocolError if it does not add up."""
        FarEnd(self).read(Parcel(1, b"", [piece], is_urgent=True), None)

    def step(self, other):
        """Takes the last answers in, and sends what follows. True if `other` got blocks' bytes."""
        before, self.loop.now = other.index.stats.copied_in_bytes, self.loop.now + TICK_S
        for wire in self._open_wires():
            self._hear(wire, other)
        self.copying.turn(self.loop.now)
        self.copying.copier.advance(self.loop.now)
        for wire in self._open_wires():
            while wire.frames:
                wire.far.read(*wire.frames.popleft())
        other.loop.now += TICK_S
        other.copying.copier.advance(other.loop.now)
        return other.index.stats.copied_in_bytes > before

    def give(self, other, steps=400):
        for _ in range(steps):
            self.step(other)

    def _open_wires(self):
        self._wires = [wire for wire in self._wires if not wire.is_abandoned]
        return self._wires

    def _hear(self, wire, other):
        if wire.far is None:
            wire.far, process = FarEnd(other), other.ends.process
            greeting = NodeGreeting(process, process, level=other.speaks)
            wire.opened(wire, msgpack.encode(greeting))
        elif wire.far.side is not other:  # which has restarted
            return wire.handler.on_close("connection reset")
        while wire.far.replies:
            wire.handler.on_frame(msgpack.encode(wire.far.replies.popleft()), (), 0)
