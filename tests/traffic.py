"""Random offloads, verdicts, reads and kills for an index, with what a reader may be given."""

import random
from array import array
from dataclasses import dataclass, field

from indexes import BLOCKS, Disk, served, walk

from kvpact import codes
from kvpact.store.arena import GRAIN_BYTES
from kvpact.store.index import Index
from kvpact.store.staging import NOT_SERVED
from kvpact.wire.stamps import first_stamp
from kvpact.wire.store_messages import Offload


@dataclass(eq=False)
class Writer:
    offload: Offload
    blocks: list
    if_absent: bool
    unsent: list  # ranks and their batches of positions, which need not be the other ranks'
    in_flight: list = field(default_factory=list)
    completed: set = field(default_factory=set)
    told: dict = field(default_factory=dict)  # the answer to the first claim of each position


class Traffic:
    """Rival offloads whose verdicts arrive late, or never. Knows what a reader may be given."""

    def __init__(self, seed, durable):
        self.rng = random.Random(seed)
        self.capacity_bytes = self.rng.choice([12, 40, 2000]) * GRAIN_BYTES
        self.lossless = self.capacity_bytes > 1000 * GRAIN_BYTES and seed % 2 and not durable
        self.disk = Disk(self.check_kill) if durable else None
        self.index = self.disk.open(self.capacity_bytes) if durable else Index(self.capacity_bytes)
        self.now = 0.0
        self.generation = b"a" * 16
        self.writers, self.verdicts, self.lent, self.stragglers = [], [], [], []
        self.order = {}  # of each complete write, by stamp
        self.stored = {}  # the generation of each write agreed stored, by stamp
        self.newest = {}  # the order of each block's last write agreed stored
        self.retired = set()
        self.hits = 0

    def some_blocks(self):
        rng = self.rng
        if rng.random() < 0.3:
            return rng.choices(BLOCKS, k=rng.randint(1, 4))
        return BLOCKS[rng.randrange(len(BLOCKS)) :][: rng.randint(1, 6)]

    def start(self):
        rng, blocks = self.rng, self.some_blocks()
        size, ranks = rng.choice([1, 512, 1500]), rng.choice([1, 2, 5])
        unsent, positions = [], list(range(len(blocks)))
        for rank in range(ranks):
            cut = rng.choice([0, 0, rng.randrange(len(blocks))])
            halves = [positions[:cut], positions[cut:]]
            batches = halves if rng.random() < 0.9 else [positions[::2], positions[1::2]]
            unsent += [(rank, batch) for batch in batches if batch]
        rng.shuffle(unsent)
        offload = Offload(rng.randbytes(16), self.generation, len(blocks), ranks, size)
        self.writers.append(Writer(offload, blocks, rng.random() < 0.2, unsent))

    def send(self):
        writer, index = self.rng.choice(self.writers), self.index
        stamp = first_stamp(writer.offload.tag)
        while writer.unsent and self.rng.random() < 0.9:
            rank, batch = writer.unsent.pop()
            blocks = [writer.blocks[at] if self.rng.random() < 0.99 else NOT_SERVED for at in batch]
            sent = batch, blocks, rank, self.now, writer.if_absent
            if not (arrival := index.join(writer.offload, *sent)):
                if isinstance(staging := index.begin(writer.offload, self.now), int):
                    continue
                arrival = index.stage(staging, *sent)
            for at, *answer in zip(
                batch, arrival.outcome, array("Q", arrival.stamps), strict=False
            ):
                if answer[0] <= codes.HIT:
                    assert writer.told.setdefault(at, answer) == answer
            writer.in_flight.append(arrival)
        while writer.in_flight and self.rng.random() < 0.9:
            arrival = writer.in_flight.pop()
            sums = array("Q", [stamp + at ^ arrival.rank for at in arrival.positions])
            for at, code in zip(arrival.positions, index.staged(arrival, sums), strict=True):
                if code == codes.STORED:
                    assert at not in writer.completed
                    writer.completed.add(at)
                    self.order[stamp + at] = len(self.order) + 1

    def decide(self):
        writer = self.writers.pop(self.rng.randrange(len(self.writers)))
        self.stragglers += writer.in_flight
        verdict = bytearray([codes.CANCELLED] * len(writer.blocks))
        chance = self.rng.choice([0.5, 1])
        for at in sorted(writer.completed):
            if self.rng.random() < chance:
                stamp, block = first_stamp(writer.offload.tag) + at, writer.blocks[at]
                verdict[at] = codes.STORED
                self.stored[stamp] = writer.offload.generation
                self.newest[block] = max(self.newest.get(block, 0), self.order[stamp])
        if self.lossless or self.rng.random() < 0.9:
            self.verdicts.append((writer.offload.tag, bytes(verdict)))

    def read(self):
        blocks, index = self.some_blocks(), self.index
        if self.rng.random() < 0.5:
            walk(index, blocks, self.now)
            return
        if found := served(index, blocks):
            self.lent.append((index.published.lend(index.find(blocks, index.order)[1]), found))
        index.published.touch(blocks, self.now)

    def restart(self):
        before = served(self.index, BLOCKS)
        self.index, self.lent, self.stragglers = self.disk.open(self.capacity_bytes), [], []
        for writer in self.writers:
            writer.in_flight.clear()
            writer.unsent.clear()
        assert served(self.index, BLOCKS) == before

    def step(self):
        rng, index = self.rng, self.index
        choice = rng.random()
        if len(self.writers) < 3:
            self.start()
        elif choice < 0.45:
            self.send()
        elif choice < 0.6:
            self.decide()
        elif choice < 0.78 and self.verdicts:
            index.settle(*self.verdicts.pop(rng.randrange(len(self.verdicts))))
        elif choice < 0.82 and not self.lossless:
            self.now += rng.choice([0.1, 4])
            index.expire(self.now)
        elif choice < 0.9:
            self.read()
        elif choice < 0.95 and self.lent:
            index.published.take_back(self.lent.pop(rng.randrange(len(self.lent)))[0])
        elif choice < 0.98 and self.stragglers:
            index.broken_off(self.stragglers.pop())
        elif 0.98 < choice < 0.985 and not self.lossless:
            index.retire(self.generation)
            self.retired.add(self.generation)
            self.generation = rng.randbytes(16)
        elif choice > 0.985 and self.disk:
            self.restart()

    def check(self, index, alive):
        writes = {}  # the extents of every write that a reader or a transfer may touch
        if alive:
            writes = {stamp: at for _, found in self.lent for stamp, at, _ in found.values()}
            for arrival in self.in_flight():
                staging = arrival.staging
                pairs = zip(arrival.positions, arrival.outcome, strict=True)
                positions = [at for at, code in pairs if code == codes.STAGED]
                for at, start in zip(positions, arrival.starts, strict=True):
                    writes[staging.stamp + at] = index.arena.slices([start], 0, staging.origin.size)
        for block, (stamp, extents, sums) in served(index, BLOCKS).items():
            self.hits += 1
            assert stamp in self.stored and self.stored[stamp] not in self.retired
            assert self.order[stamp] == self.newest[block]
            assert sums == [stamp ^ rank for rank in range(len(sums))]
            writes[stamp] = extents
        grains = [
            grain
            for extents in writes.values()
            for start, length in extents
            for grain in range(start, start + length, GRAIN_BYTES)
        ]
        assert len(set(grains)) == len(grains)
        if self.lossless:
            assert codes.ABSENT not in index.find(list(self.newest), index.order)[0]

    def check_kill(self):
        if hasattr(self, "hits"):
            self.check(self.disk.copy().open(self.capacity_bytes), alive=False)

    def in_flight(self):
        return [arrival for w in self.writers for arrival in w.in_flight] + self.stragglers
