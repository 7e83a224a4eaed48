"""Random offloads, verdicts, reads and kills for an index, with what a reader may be given."""

import random
from array import array
from dataclasses import dataclass, field
from typing import NamedTuple

from indexes import BLOCKS, Disk, hand_over, part_of, retire, revoke, served, walk

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload
from kvpact.protocol.revocations import withdrawal
from kvpact.protocol.stamps import first_stamp


@dataclass(eq=False)
class Writer:
    offload: Offload
    blocks: list
    unsent: list  # ranks and their batches of positions, which need not be the other ranks'
    in_flight: list = field(default_factory=list)
    completed: set = field(default_factory=set)
    told: dict = field(default_factory=dict)  # the answer to the first claim of each position


class Write(NamedTuple):
    block: bytes
    generation: bytes
    written_s: float
    withdrawal: bytes  # of its whole offload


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
        self.began_s = {}  # when the index first heard of each offload, by its tag
        self.stored = {}  # each `Write` that was agreed stored and has not been taken back
        self.settled = set()  # the stamps of those whose verdict the index has had
        self.going = {}  # the blocks of writes that a kill may find here or gone, by stamp
        self.retired = set()
        self.hits = self.completed = self.twins = 0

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
        self.writers.append(Writer(offload, blocks, unsent))

    def send(self):
        writer, index = self.rng.choice(self.writers), self.index
        stamp = first_stamp(writer.offload.tag)
        while writer.unsent and self.rng.random() < 0.9:
            rank, batch = writer.unsent.pop()
            sent = batch, [writer.blocks[at] for at in batch], part_of(rank), self.now
            if not (arrival := index.join(writer.offload, *sent)):
                if isinstance(staging := index.begin(writer.offload, self.now), int):
                    continue
                arrival = index.stage(staging, *sent)
            for at, *answer in zip(
                batch, arrival.outcome, array("Q", arrival.stamps), strict=False
            ):
                if answer[0] <= codes.HIT:
                    assert writer.told.setdefault(at, answer) == answer
            self.began_s[writer.offload.tag] = arrival.staging.origin.written_s
            writer.in_flight.append(arrival)
        while writer.in_flight and self.rng.random() < 0.9:
            arrival = writer.in_flight.pop()
            sums = array("Q", [stamp + at ^ arrival.part.ranks[0] for at in arrival.positions])
            for at, code in zip(arrival.positions, index.staged(arrival, sums), strict=True):
                if code == codes.STORED:
                    assert at not in writer.completed
                    writer.completed.add(at)
                    self.completed += 1

    def decide(self):
        writer = self.writers.pop(self.rng.randrange(len(self.writers)))
        self.stragglers += writer.in_flight
        verdict = bytearray([codes.CANCELLED] * len(writer.blocks))
        offload, chance = writer.offload, self.rng.choice([0.5, 1])
        for at in sorted(writer.completed):
            if self.rng.random() < chance:
                verdict[at] = codes.STORED
                if offload.generation not in self.retired:
                    stamp, began_s = first_stamp(offload.tag), self.began_s[offload.tag]
                    about = offload.generation, began_s, withdrawal(stamp, offload.count)
                    self.stored[stamp + at] = Write(writer.blocks[at], *about)
        if self.lossless or self.rng.random() < 0.9:
            self.verdicts.append((offload.tag, bytes(verdict)))

    def settle(self):
        tag, verdict = self.verdicts.pop(self.rng.randrange(len(self.verdicts)))
        self.index.settle(tag, verdict)
        self.settled.update(first_stamp(tag) + at for at in range(len(verdict)))

    def take_back(self):
        """Some writes go, so that their blocks are written again."""
        rng = self.rng
        chosen = {write.withdrawal for write in self.stored.values() if rng.random() < 0.5}
        stamps = [stamp for stamp, write in self.stored.items() if write.withdrawal in chosen]
        if not (withdraws := rng.random() < 0.5):  # then as after a handover
            stamps = [stamp for stamp in stamps if stamp in self.settled and rng.random() < 0.8]
        blocks = [self.stored.pop(stamp).block for stamp in stamps]
        self.going = dict(zip(stamps, blocks, strict=True))
        if withdraws:
            revoke(self.index, *sorted(chosen), disk=self.disk)
        else:
            self.index.published.drop(blocks, array("Q", stamps))
        self.going = {}

    def take_over(self):
        """Another node has writes of the same blocks, or the very same writes."""
        rng = self.rng
        if self.stored and rng.random() < 0.3:
            stamp = rng.choice(list(self.stored))
            if stamp not in self.settled:
                return
            writes = {stamp: self.stored[stamp]}
        else:
            written_s, stamp = rng.uniform(0, 2 * self.index.clock_s), rng.getrandbits(60)
            blocks = enumerate(self.some_blocks(), stamp)
            about = self.generation, written_s, withdrawal(stamp, len(BLOCKS))
            writes = {at: Write(block, *about) for at, block in blocks}
        (_, generation, written_s, _), *_ = writes.values()
        blocks, stamps = [write.block for write in writes.values()], list(writes)
        self.going = dict(zip(stamps, blocks, strict=True))
        hand_over(self.index, blocks, stamps, written_s, generation=generation, now=self.now)
        for stamp, has in zip(
            stamps, self.index.published.has(blocks, array("Q", stamps)), strict=True
        ):
            if has:
                self.stored[stamp] = writes[stamp]
                self.settled.add(stamp)
        self.going = {}

    def read(self):
        blocks, index = self.some_blocks(), self.index
        if self.rng.random() < 0.5:
            walk(index, blocks, self.now)
            return
        wanted = [0] * len(blocks)
        if self.stored and self.rng.random() < 0.5:
            wanted = [self.rng.choice(list(self.stored))]
            blocks = [self.stored[wanted[0]].block]
        if found := served(index, blocks, wanted):
            stretches = index.find(blocks, index.order, array("Q", wanted), SHOW_ALL)[1]
            self.lent.append((index.published.lend(stretches), found))
        index.published.touch(blocks, self.now)

    def restart(self):
        before = self.exact_hits(self.index)
        self.index, self.lent, self.stragglers = self.disk.open(self.capacity_bytes), [], []
        for writer in self.writers:
            writer.in_flight.clear()
            writer.unsent.clear()
        assert self.exact_hits(self.index) == before

    def step(self):
        rng, index = self.rng, self.index
        choice, index.clock_s = rng.random(), index.clock_s + 1
        if len(self.writers) < 3:
            self.start()
        elif choice < 0.38:
            self.send()
        elif choice < 0.52:
            self.decide()
        elif choice < 0.66 and self.verdicts:
            self.settle()
        elif choice < 0.72:
            self.take_back()
        elif choice < 0.78:
            self.take_over()
        elif choice < 0.83:
            self.now += rng.choice([0.1, 4, 8])
            index.expire(self.now)
        elif choice < 0.9:
            self.read()
        elif choice < 0.95 and self.lent:
            index.published.take_back(self.lent.pop(rng.randrange(len(self.lent)))[0])
        elif choice < 0.98 and self.stragglers:
            index.broken_off(self.stragglers.pop())
        elif 0.98 < choice < 0.985:
            self.stored = {}
            self.retired.add(self.generation)
            retire(index, self.generation, self.disk)
            self.generation = rng.randbytes(16)
        elif choice > 0.985 and self.disk:
            clock_s = index.clock_s
            self.restart()
            self.index.clock_s = clock_s

    def exact_hits(self, index):
        """What `served` says of each stored write, when it is asked for by its stamp."""
        found = {s: served(index, [write.block], [s]) for s, write in self.stored.items()}
        return {s: hit[self.stored[s].block] for s, hit in found.items() if hit}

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
        exact, plain = self.exact_hits(index), served(index, BLOCKS)
        assert all(stamp == hit[0] for stamp, hit in exact.items())
        for stamp, extents, sums in [*exact.values(), *plain.values()]:
            self.hits += 1
            assert sums == [stamp ^ rank for rank in range(len(sums))]
            writes[stamp] = extents
        grains = [
            grain
            for extents in writes.values()
            for start, length in extents
            for grain in range(start, start + length, GRAIN_BYTES)
        ]
        assert len(set(grains)) == len(grains)
        for block, (stamp, _, _) in plain.items():
            assert (self.going.get(stamp) or self.stored[stamp].block) == block
        if alive:
            self.check_latest(exact, plain)
        if self.lossless:
            assert exact.keys() == self.stored.keys()

    def check_latest(self, exact, plain):
        """Without a stamp, a reader gets the latest of the writes whose verdicts have come."""
        for block in BLOCKS:
            published = [s for s in self.settled & exact.keys() if self.stored[s].block == block]
            self.twins += len(published) > 1
            assert (block in plain) == bool(published)
            if published:
                latest_s = max(self.stored[stamp].written_s for stamp in published)
                assert plain[block][0] in published
                assert self.stored[plain[block][0]].written_s == latest_s

    def check_kill(self):
        if hasattr(self, "hits"):
            self.check(self.disk.copy().open(self.capacity_bytes), alive=False)

    def in_flight(self):
        return [arrival for w in self.writers for arrival in w.in_flight] + self.stragglers
