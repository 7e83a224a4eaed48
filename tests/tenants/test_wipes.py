"""A wipe leaves no erased byte and harms no other, whatever happens between its steps."""

from array import array
from random import Random

import pytest
from disk.devices import FakeDevice, Mounted, block
from disk.tiers import Rig
from indexes import retire, run_of
from store.sides import Side
from store.test_parts import any_write

from kvpact.keys.identity import tenant_id
from kvpact.node.disk import wipe as drive_wipe
from kvpact.node.disk.wipe import DriveWipe
from kvpact.node.index import wipe as memory_wipe
from kvpact.node.index.index import Index
from kvpact.node.index.staging import Staging
from kvpact.node.index.wipe import MemoryWipe
from kvpact.node.memory._native import Space
from kvpact.node.memory.segment import Origin
from kvpact.protocol.messages import Offload
from kvpact.protocol.revocations import ENTRY, Log, erasure, quota
from kvpact.protocol.terms import Terms
from kvpact.timing import COMMIT_S

ACME, OLD = tenant_id("acme"), b"\xa5"
DRIVE_BYTES = 1 << 20


@pytest.mark.parametrize("seed", range(12))
def test_memory_is_clean_after_a_wipe_amid_writes_of_all_shapes(seed, monkeypatch):
    monkeypatch.setattr(memory_wipe, "STEP_BYTES", 32 << 10)
    monkeypatch.setattr(memory_wipe, "STEP_BLOCKS", 1)
    rng, side, writes, unended = Random(seed), Side("a", capacity_bytes=1 << 20), [], []
    memory = side.region.view
    memory[:] = OLD * len(memory)

    def act():
        writes.append(write := any_write(rng))
        ends = [write.begin(side, part, list(range(len(write.blocks)))) for part in write.parts]
        unended.append((write, ends))
        while len(unended) > rng.randrange(3):
            write, ends = unended.pop(0)
            for end in ends:
                end(rng.random() < 0.9)
            if rng.random() < 0.9 or write.hits(side) < len(write.blocks):  # or it stays in doubt
                write.settle(side)

    for _ in range(rng.randrange(8)):
        act()
    for step, _ in enumerate(MemoryWipe(side.index, memory).steps()):
        assert step < 5000
        if rng.random() < 0.1:
            act()
    assert OLD * 8 not in bytes(memory)
    assert sum(write.hits(side) for write in writes) or len(writes) < 5


def test_room_that_a_transfer_holds_keeps_a_wipe_from_ending():
    side, write = Side("a", capacity_bytes=1 << 20), any_write(Random(0))
    end = write.begin(side, write.parts[0], [0])
    steps = MemoryWipe(side.index, side.region.view).steps()
    assert all(next(steps) for _ in range(50))
    write.settle(side)
    assert all(next(steps) for _ in range(50))
    end()  # its slices land only now
    assert len(list(steps)) < 50
    assert not any(side.region.view)


def test_a_wipe_stays_inside_its_memory():
    space, memory = Space(4, 512), memoryview(bytearray(2048))
    for extent in ([2048, 1], [0, 2049], [2**64 - 1, 2], [1, 2**64 - 1]):
        with pytest.raises(ValueError, match="outside"):
            space.wipe_around(memory, array("Q", extent))
    for view, other, start in (
        (memory[1:], space, 0),
        (memory, Space(5, 512), 0),
        (memory, space, -1),
    ):
        with pytest.raises(ValueError, match="differ"):
            space.wipe_gaps(view, other, start, 4096)


@pytest.mark.parametrize("seed", range(12))
def test_a_drive_is_clean_after_a_wipe_amid_writes_and_power_cuts(seed, monkeypatch):
    monkeypatch.setattr(drive_wipe, "STEP_BYTES", 256 << 10)
    rng, device, log = Random(seed), FakeDevice(), Log([erasure(ACME, 1)])
    mounted, kept, numbers = Mounted(device, DRIVE_BYTES, revoked=log), {}, iter(range(1 << 20))

    def append(is_old):
        size = 512 * rng.choice((1, 9, 40, 200))
        entry, trailer, data = block(next(numbers), size, padded_tenant=ACME, era=not is_old)
        mounted.append((entry, trailer, OLD * size if is_old else data))
        kept[entry.id] = None if is_old else (trailer, data)
        if rng.random() < 0.2:
            mounted.drive.commit()

    def cut_power():
        device.lose_unsynced(rng)
        return Mounted(device, DRIVE_BYTES, revoked=log)

    for _ in range(rng.randrange(10, 80)):
        append(is_old=rng.random() < 0.6)
        mounted = cut_power() if rng.random() < 0.05 else mounted
    assert OLD * 8 in device.seen
    wipe = DriveWipe(mounted.drive, mounted.index.end_s, 0.0)
    while not wipe.step(drive_wipe.STEP_BYTES):
        if rng.random() < 0.3:
            append(is_old=False)
        if rng.random() < 0.02:
            mounted = cut_power()
            wipe = DriveWipe(mounted.drive, mounted.index.end_s, 0.0)
    listed, mounted = mounted.ids, cut_power()
    assert OLD * 8 not in device.seen
    assert mounted.ids == listed
    for name in filter(kept.get, listed):
        assert mounted.read(*mounted.find(name)) == kept[name]
    for _ in range(2):
        wipe = DriveWipe(mounted.drive, mounted.index.end_s, 0.0)
        while not wipe.step(drive_wipe.STEP_BYTES):
            pass
        device.fail({"write"})  # the next finds nothing to do


@pytest.mark.parametrize("seed", range(5))
def test_logs_agree_on_eras_and_quotas_in_whatever_order_they_learn(seed):
    rng = Random(seed)
    entries = [erasure(ACME, 7), erasure(ACME, 9), quota(ACME, 1, 50), quota(ACME, 2, 10)]
    entries += [ENTRY.pack(kind, rng.randbytes(16), rng.getrandbits(64)) for kind in range(3, 7)]
    log = Log(rng.sample(entries, len(entries)))
    assert (log.eras[ACME], log.quotas[ACME].size_bytes) == (9, 10)


def test_what_lies_behind_a_block_in_memory_does_not_reach_a_drive():
    rig = Rig()
    rig.memory[:] = OLD * len(rig.memory)
    rig.store(run_of(Random(0), 4), size=100)
    assert rig.stats.disk_blocks == 4
    assert OLD * 8 not in rig.devices[0].seen


def test_a_read_that_was_lined_up_before_a_retirement_never_begins():
    rig, chain = Rig(), run_of(Random(0), 4)
    rig.store(chain, generation=b"r" * 16)
    rig.settle(COMMIT_S)
    rig.restart()
    assert all(rig.has(chain))
    rig.tier.reader.prefetch(chain, None)
    retire(rig.index, b"r" * 16)
    rig.turn()
    for job in rig.calls[::-1]:  # so the drive's wipe comes last
        rig.make(job)
    assert not any(rig.memory)


def test_a_node_takes_no_copy_of_an_erased_write():
    index, blocks, stamps = Index(1 << 20), run_of(Random(0), 1), array("Q", [1])
    index.revoke([erasure(ACME, 5)])
    for era, is_taken in ((4, False), (5, True)):
        offload = Offload(era.to_bytes(16), bytes(16), 1, 1, 1, Terms(ACME, era=era))
        assert isinstance(index.begin(offload, 0), Staging) == is_taken
        origin = Origin(bytes(16), bytes(16), 1, 1, 0, ACME, era)
        assert bool(index.reserve(origin, blocks, stamps, 0)) == is_taken
