"""The index under random traffic, and what its ledger would give back after a kill anywhere."""

import random
from array import array
from dataclasses import dataclass, field

import pytest
from indexes import BLOCKS, CELLS, Disk, complete, held, run_of, served, store, walk

from kvpact import codes
from kvpact.store.arena import GRAIN_BYTES
from kvpact.store.index import Index
from kvpact.store.ledger import CELL_BYTES, Unproven
from kvpact.store.staging import NOT_SERVED
from kvpact.timing import EXPIRY_S
from kvpact.wire.store_messages import Offload, first_stamp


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


@pytest.mark.parametrize("durable", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_only_the_newest_stored_write_is_served_and_no_space_leaks(seed, durable):
    traffic = Traffic(seed, durable)
    for _ in range(600):
        traffic.step()
        traffic.check(traffic.index, alive=True)
    assert traffic.hits
    index = traffic.index
    for loan, _ in traffic.lent:
        index.published.take_back(loan)
    for arrival in traffic.in_flight():
        index.broken_off(arrival)
    index.expire(traffic.now + EXPIRY_S + 1)
    index.retire(traffic.generation)
    stats = index.snapshot()
    assert (stats.used_bytes, stats.staged_bytes, stats.staged_writes, stats.blocks) == (0,) * 4
    assert not index.published.holdings and not index.published.policy.held_segments


def test_blocks_written_before_another_server_answered_are_dropped_and_later_ones_kept():
    disk = Disk()
    index = disk.open(1 << 20)
    for second, block in enumerate(BLOCKS[:3]):
        index.clock_s = second
        store(index, [block])
    index = disk.open(1 << 20)
    index.clock_s = 1
    tag, verdict = complete(index, BLOCKS[3:4])
    index.drop_written_before(1.5)
    index.settle(tag, verdict)
    for seen in (index, disk.open(1 << 20)):
        assert held(seen, BLOCKS[:4]) == [False, False, True, False]


def test_long_offloads_and_their_fork_points_come_back_after_a_restart():
    rng, disk = random.Random(0), Disk(cells=1000)
    index, chain = disk.open(1 << 20), run_of(rng, 300)
    store(index, chain)
    for length in (5, 5, 128, 128, 200, 200):
        walk(index, chain[:length] + run_of(rng, 1))
    index.drop(chain[250], served(index, chain[250:251])[chain[250]][0])
    again = disk.open(1 << 20)
    assert served(again, chain) == served(index, chain) and len(served(again, chain)) == 299
    reach = walk(again, chain[:257])
    assert (reach.held.index(0), reach.forks) == (250, [5, 128, 200])


@pytest.mark.parametrize("length", [1, 7, 1000])
def test_a_full_ledger_evicts(length):
    rng, disk = random.Random(0), Disk()
    index = disk.open(1 << 20)
    for _ in range(1000 // length):
        store(index, run_of(rng, length))
    again = disk.open(1 << 20)
    assert 0 < again.snapshot().blocks == index.snapshot().blocks < 990
    assert index.snapshot().used_bytes == index.snapshot().blocks * GRAIN_BYTES


def test_a_ledger_that_is_one_change_behind_is_not_believed():
    disk = Disk()
    index = disk.open(1 << 20)
    store(index, BLOCKS)
    earlier = bytes(disk.memory)
    complete(index, BLOCKS[:1])
    disk.memory[:] = earlier
    with pytest.raises(Unproven):
        disk.open(1 << 20)


def test_a_damaged_ledger_is_refused_or_reads_as_it_did():
    rng, disk = random.Random(0), Disk()
    index = disk.open(1 << 20)
    for at in [*range(0, len(BLOCKS), 2)] * 2:
        store(index, BLOCKS[at : at + 3])
    complete(index, BLOCKS[:1])
    refused = 0
    for _ in range(1500):
        damaged = disk.copy()
        for _ in range(rng.randint(1, 3)):
            at = rng.choice([rng.randrange(14), CELLS + rng.randrange(14 * CELL_BYTES)])
            junk = rng.choice([b"\0", b"\1", b"\2", b"\3", b"\0" * 4, rng.randbytes(8)])
            damaged.memory[at : at + len(junk)] = junk
        try:
            assert served(damaged.open(1 << 20), BLOCKS) == served(index, BLOCKS)
        except Unproven:
            refused += 1
    assert 500 < refused < 1500


@pytest.mark.parametrize("same_run", [False, True])
def test_a_restart_does_not_make_a_new_block_old(same_run):
    rng, disk = random.Random(0), Disk(cells=1000)
    index = disk.open(100 * GRAIN_BYTES)
    long, short = run_of(rng, 99), run_of(rng, 1)
    new = long[98:] if same_run else short
    for clock_s, blocks in enumerate([long[:49], long[49:98], short, long[98:]]):
        index.clock_s = clock_s
        store(index, blocks)
    index = disk.open(100 * GRAIN_BYTES)
    store(index, run_of(rng, 2))
    assert held(index, new) == [True]
