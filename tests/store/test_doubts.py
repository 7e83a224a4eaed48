"""A complete write, and the one that it hides, outlast kills and silence until the verdict."""

import random

import pytest
from indexes import BLOCKS, Disk, complete, held, run_of, served, store
from traffic import Traffic

from kvpact import codes
from kvpact.store.arena import GRAIN_BYTES
from kvpact.store.index import Index
from kvpact.wire.stamps import first_stamp

ABORT = codes.whole(codes.CANCELLED)
LONG_S = 3600


def stamps(index, blocks):
    return [stamp for stamp, _, _ in served(index, blocks).values()]


@pytest.mark.parametrize("fault", ["kill", "silence", "both"])
@pytest.mark.parametrize("stored", [False, True])
def test_a_late_verdict_decides_between_a_write_and_the_one_before(fault, stored):
    disk, blocks = Disk(cells=1000), run_of(random.Random(0), 300)
    index = disk.open(1 << 20)
    store(index, blocks)
    old = stamps(index, blocks)
    tag, verdict = complete(index, blocks)
    for _ in range(2):
        if fault != "kill":
            index.expire(LONG_S)
        if fault != "silence":
            index = disk.open(1 << 20)
        assert not any(held(index, blocks))
    index.settle(tag, verdict if stored else ABORT)
    for seen in (index, disk.open(1 << 20)):
        new = [first_stamp(tag) + at for at in range(300)]
        assert stamps(seen, blocks) == (new if stored else old)
        assert seen.snapshot().used_bytes == 300 * GRAIN_BYTES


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

    def check_kills(self):
        kills, self.kills = self.kills, []
        for disk in kills:
            index = disk.open(self.capacity_bytes)
            for verdict in self.rng.sample(self.sent, len(self.sent)):
                index.settle(*verdict)
            for writer in self.writers:
                index.settle(writer.offload.tag, ABORT)
            self.check(index, alive=False)
            assert all(held(index, list(self.newest)))


@pytest.mark.parametrize("seed", range(10))
def test_no_stored_write_is_lost_to_a_kill_at_any_instant(seed, monkeypatch):
    monkeypatch.setattr(Index, "retire", lambda *_: True)
    traffic = Patient(seed)
    for _ in range(200):
        traffic.step()
        traffic.retired.clear()
        traffic.check_kills()
    assert traffic.hits


def test_nobody_waits_for_an_orphan_and_a_new_write_replaces_it():
    index = Index(1 << 20)
    tag, verdict = complete(index, BLOCKS)
    index.expire(LONG_S)
    assert index.find(BLOCKS, index.order)[0] == bytes([codes.ABSENT]) * len(BLOCKS)
    assert index.holdings(BLOCKS, index.order, ()) == (bytes(len(BLOCKS)), set())
    assert not index.awaited(BLOCKS, index.order) and not index.awaits_verdicts
    store(index, BLOCKS[:2], now=LONG_S)
    new = stamps(index, BLOCKS[:2])
    index.settle(tag, verdict)
    assert stamps(index, BLOCKS) == new + [first_stamp(tag) + at for at in range(2, len(BLOCKS))]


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
        monkeypatch.setattr(f"kvpact.store.index.MAX_{limit}", 100)
    monkeypatch.setattr("kvpact.store.index.MAX_RIVALS", 2)
    rng, index = random.Random(0), Index(1 << 20)
    for now in range(0, 2000, 20):
        for blocks in (run_of(rng, 10), BLOCKS[:1]):
            assert set(complete(index, blocks, now=now)[1]) == {codes.STORED}
        index.expire(now + 20)
        assert 10 < index.snapshot().staged_writes <= 100
