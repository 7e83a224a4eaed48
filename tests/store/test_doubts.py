"""A complete write outlasts kills and silence until the verdict."""

import random
from array import array

import pytest
from indexes import BLOCKS, Disk, complete, held, run_of, stamps, stamps_of, store
from traffic import Traffic

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.protocol import codes

ABORT = codes.whole(codes.CANCELLED)
LONG_S = 3600


@pytest.mark.parametrize("fault", ["kill", "silence", "both"])
@pytest.mark.parametrize("stored", [False, True])
def test_a_write_in_doubt_is_served_only_by_its_stamp_until_its_late_verdict(fault, stored):
    disk, blocks = Disk(cells=1000), run_of(random.Random(0), 300)
    index = disk.open(1 << 20)
    tag, verdict = complete(index, blocks)
    own = stamps_of(tag, 300)
    for _ in range(2):
        if fault != "kill":
            index.expire(LONG_S)
        if fault != "silence":
            index = disk.open(1 << 20)
        assert stamps(index, blocks, own) == own
        assert not any(held(index, blocks) + held(index, blocks, own[::-1]))
    index.settle(tag, verdict if stored else ABORT)
    for seen in (index, disk.open(1 << 20)):
        assert stamps(seen, blocks) == stamps(seen, blocks, own) == own * stored
        assert seen.snapshot().used_bytes == 300 * GRAIN_BYTES * stored


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("first_verdict", ["before", "after", "failed"])
def test_two_stored_writes_of_a_block_are_both_kept(first_verdict, restarts):
    """The first writer is silent for so long that a rival overtakes it."""
    disk, blocks = Disk(cells=1000), run_of(random.Random(0), 300)
    index = disk.open(1 << 20)
    first, verdict = complete(index, blocks)
    index.clock_s = 8
    second, _ = complete(index, blocks[100:200], now=8)
    verdicts = [(first, ABORT if first_verdict == "failed" else verdict), (second, verdict)]
    for each in verdicts if first_verdict == "before" else verdicts[::-1]:
        index.settle(*each)
        index = disk.open(1 << 20) if restarts else index
    earlier, later = stamps_of(first, 300), stamps_of(second, 100)
    assert stamps(index, blocks[100:200], later) == later
    if first_verdict == "failed":
        assert stamps(index, blocks) == later and not stamps(index, blocks, earlier)
    else:
        assert stamps(index, blocks, earlier) == earlier
        assert stamps(index, blocks) == earlier[:100] + later + earlier[200:]


def test_the_room_of_a_write_in_doubt_is_not_reused_while_a_reader_has_it():
    index = Index(GRAIN_BYTES)
    tag, _ = complete(index, BLOCKS[:1])
    loan = index.published.lend(
        index.find(BLOCKS[:1], 0, array("Q", stamps_of(tag, 1)), SHOW_ALL)[1]
    )
    index.settle(tag, ABORT)
    assert complete(index, BLOCKS[1:2])[1] == bytes([codes.STORE_FULL])
    index.published.take_back(loan)
    store(index, BLOCKS[1:2])


class Patient(Traffic):
    """A node with room for all, which is killed at any instant. Every verdict comes in the end."""

    def __init__(self, seed):
        self.kills, self.sent = None, []
        super().__init__(seed, durable=True)
        self.capacity_bytes, self.disk = 2000 * GRAIN_BYTES, Disk(self.note_kill, cells=2000)
        self.index, self.kills = self.disk.open(self.capacity_bytes), []

    def note_kill(self):
        if self.kills is not None:
            self.kills.append(self.disk.copy())

    def decide(self):
        self.lossless = True  # so the verdict is sent
        super().decide()
        self.lossless = False
        self.sent.append(self.verdicts[-1])

    def step(self):
        before = dict(self.stored)
        super().step()
        self.going = {stamp: write.block for stamp, write in before.items()}
        self.coming = self.stored.keys() - before.keys()  # in the step, so not at all its instants
        self.check_kills()
        self.going = {}

    def check_kills(self):
        kills, self.kills = self.kills, []
        for disk in kills:
            index = disk.open(self.capacity_bytes)
            for verdict in self.rng.sample(self.sent, len(self.sent)):
                index.settle(*verdict)
            for writer in self.writers:
                index.settle(writer.offload.tag, ABORT)
            self.check(index, alive=False)
            assert self.exact_hits(index).keys() >= self.stored.keys() - self.coming
            assert all(
                held(index, [self.stored[s].block for s in self.stored.keys() - self.coming])
            )


@pytest.mark.parametrize("seed", range(10))
def test_no_stored_write_is_lost_to_a_kill_at_any_instant(seed):
    traffic = Patient(seed)
    for _ in range(200):
        traffic.step()
    assert traffic.hits


def test_nobody_waits_for_an_orphan_and_a_new_write_is_served_before_it():
    index = Index(1 << 20)
    tag, verdict = complete(index, BLOCKS)
    index.expire(LONG_S)
    assert index.find(BLOCKS, index.order, None, SHOW_ALL)[0] == bytes([codes.ABSENT]) * len(BLOCKS)
    assert index.holdings(BLOCKS, index.order, (), SHOW_ALL) == (bytes(len(BLOCKS)), set())
    assert not index.awaited(BLOCKS, index.order, SHOW_ALL) and not index.awaits_verdicts
    index.clock_s = LONG_S
    new = store(index, BLOCKS[:2], now=LONG_S)
    index.settle(tag, verdict)
    assert stamps(index, BLOCKS) == new + stamps_of(tag, len(BLOCKS))[2:]


def test_a_full_node_evicts_an_orphan_first_but_spares_the_newest_tenth():
    rng, index = random.Random(0), Index(100 * GRAIN_BYTES)
    old = [run_of(rng, 1) for _ in range(95)]
    for blocks in old:
        store(index, blocks)
    complete(index, run_of(rng, 5))
    index.expire(LONG_S)
    for written in range(1, 16):
        store(index, run_of(rng, 1), now=LONG_S)
        assert index.snapshot().staged_writes == min(5, 15 - written)
    assert sum(held(index, [blocks[0] for blocks in old])) == 85


def test_orphans_take_bounded_memory_and_keep_nobody_out(monkeypatch):
    for limit in ("OPEN_POSITIONS", "ORPHAN_POSITIONS"):
        monkeypatch.setattr(f"kvpact.node.index.index.MAX_{limit}", 100)
    monkeypatch.setattr("kvpact.node.index.index.MAX_RIVALS", 2)
    rng, index = random.Random(0), Index(1 << 20)
    for now in range(0, 2000, 20):
        for blocks in (run_of(rng, 10), BLOCKS[:1]):
            assert set(complete(index, blocks, now=now)[1]) == {codes.STORED}
        index.expire(now + 20)
        assert 10 < index.snapshot().staged_writes <= 100
