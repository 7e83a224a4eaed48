"""Long jobs are done a little at a time, and no reader can tell that they are unfinished."""

import gc
import random
import tracemalloc
from array import array
from types import SimpleNamespace

import pytest
from cluster import eventually
from durable import durable_node, restart
from indexes import Disk, complete, hand_over, held, retire, revoke, run_of, served, stamps, store
from msgspec import msgpack
from raw import RawClient, block_id
from raw import retire as retire_at

from kvpact.node.index import evictor, listing
from kvpact.node.index.index import Index
from kvpact.node.index.listing import TURN_WORK
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.node.serve.node import Node
from kvpact.protocol import codes
from kvpact.protocol.messages import Ask, Grant, Job, Part
from kvpact.protocol.revocations import withdrawal

OLD, NEW = b"o" * 16, b"n" * 16
MANY = 20 * TURN_WORK  # segments
MOST_AT_ONCE = 2 * TURN_WORK


def fill(index, count=MANY, **names):
    rng = random.Random(index.clock_s)
    blocks = [rng.randbytes(16) for _ in range(count)]
    for block in blocks:
        index.clock_s += 1
        store(index, [block], **names)
    return blocks


def segments(index):
    return index.published.policy.held_segments


def finish_tidying(index):
    more = True
    while more:
        before, more = segments(index), index.tidy()
        assert abs(segments(index) - before) <= MOST_AT_ONCE


def test_a_retired_generation_is_gone_at_once_though_its_space_comes_back_slowly():
    disk = Disk(cells=4 * MANY)
    index = disk.open(4 << 20)
    old, new = fill(index, generation=OLD), fill(index, 10, generation=NEW)
    retire(index, OLD, disk)
    assert segments(index) >= MANY - MOST_AT_ONCE
    for seen in (disk.copy().open(4 << 20), index):
        assert not any(held(seen, old[::7])) and all(held(seen, new))
        finish_tidying(seen)
        assert seen.snapshot().used_bytes == 10 * GRAIN_BYTES


def test_a_resumed_node_counts_and_finds_blocks_whose_records_it_has_not_read():
    disk = Disk(cells=4 * MANY)
    blocks = fill(disk.open(4 << 20))
    index = disk.copy().open(4 << 20)
    assert index.snapshot().blocks == MANY and segments(index) <= MOST_AT_ONCE
    assert index.published.holds_any([bytes(16), b"", blocks[-1]])
    assert not index.published.holds_any([block[::-1] for block in blocks])
    assert segments(index) <= MOST_AT_ONCE
    finish_tidying(index)
    assert index.snapshot().blocks == segments(index) == MANY


def test_a_full_node_makes_room_from_retired_blocks_before_live_ones():
    index = Index((MANY + 10) * GRAIN_BYTES)
    live = fill(index, 10, generation=NEW)
    fill(index, generation=OLD)
    retire(index, OLD)
    fill(index, MANY // 2, generation=NEW)
    assert all(held(index, live))


def test_withdrawn_writes_are_gone_at_once_and_after_a_kill_in_the_middle_of_their_sweep():
    disk = Disk(cells=4 * MANY)
    index = disk.open(4 << 20)
    blocks = fill(index)
    withdrawn = stamps(index, blocks[:-10])
    revoke(index, *[withdrawal(stamp, 1) for stamp in withdrawn], disk=disk)
    assert segments(index) >= MANY - MOST_AT_ONCE
    for seen in (disk.copy().open(4 << 20), index):
        assert not any(held(seen, blocks[:-10:7], withdrawn[::7]))
        assert list(served(seen, blocks[1::2])) == blocks[-9::2]
        finish_tidying(seen)
        assert seen.snapshot().used_bytes == 10 * GRAIN_BYTES


def test_a_resumed_node_serves_and_stores_before_it_has_read_its_records():
    disk, capacity_bytes = Disk(cells=4 * MANY), MANY * GRAIN_BYTES
    blocks = fill(index := disk.open(capacity_bytes))
    before = served(index, blocks)
    index = disk.open(capacity_bytes)
    assert segments(index) <= MOST_AT_ONCE
    assert served(index, blocks[-5:]) == {block: before[block] for block in blocks[-5:]}
    assert complete(index, blocks[-6:-5])[1] == bytes([codes.HIT])
    index.clock_s = MANY
    new = fill(index, 9)
    assert segments(index) <= MOST_AT_ONCE
    finish_tidying(index)
    new += fill(index, 90)
    kept = blocks[99:] + new
    for seen in (disk.copy().open(capacity_bytes), index):
        assert list(served(seen, blocks + new)) == kept


@pytest.mark.parametrize("seed", range(12))
def test_unfinished_jobs_never_change_an_answer(seed, monkeypatch):
    monkeypatch.setattr(listing, "TURN_WORK", 1)
    monkeypatch.setattr(evictor, "TURN_WORK", 1)
    monkeypatch.setattr(listing, "SWEEP_WORK", 1)
    rng, disk, roomy = random.Random(seed), Disk(cells=3000), seed % 2
    capacity_bytes = (5000 if roomy else 250) * GRAIN_BYTES
    index, generation = disk.open(capacity_bytes), OLD
    chains, model = [run_of(rng, 8) for _ in range(30)], {}  # each block's writes, by stamp
    for step in range(1, 700):
        index.clock_s, choice = step, rng.random()
        blocks = rng.choice(chains)[rng.randrange(8) :][: rng.randint(1, 8)]
        if choice < 0.5:
            size = rng.choice([1, 1500])
            if absent := [block for block in blocks if not held(index, [block])[0]]:
                blocks, new = absent, store(index, absent, size, generation=generation)
            else:
                new = list(range(10 * step, 10 * step + len(blocks)))
                hand_over(index, blocks, new, step, size, generation)
            for block, stamp in zip(blocks, new, strict=True):
                model.setdefault(block, {})[stamp] = served(index, [block], [stamp])[block]
        elif choice < 0.85:
            for block in blocks:
                writes = model.get(block, {})
                latest, allowed = served(index, [block]).get(block), [None, *writes.values()]
                assert latest in (allowed[-1:] if roomy else allowed)
                for stamp, write in writes.items():
                    found = served(index, [block], [stamp]).get(block)
                    assert found == write or not (found or roomy)
        elif choice < 0.92:
            index.tidy()
        elif choice < 0.93:
            retire(index, generation, disk)
            model, generation = {}, rng.randbytes(16)
        elif choice < 0.96:
            gone = {
                stamp: b for b, writes in model.items() for stamp in writes if rng.random() < 0.5
            }
            revoke(index, *[withdrawal(stamp, 1) for stamp in gone], disk=disk)
            for stamp, block in gone.items():
                del model[block][stamp]
        else:
            index = disk.open(capacity_bytes)
    retire(index, generation)
    finish_tidying(index)
    assert (index.snapshot().used_bytes, index.snapshot().blocks) == (0, 0)
    assert not index.arena.scattered


def test_a_running_node_finishes_its_jobs_with_no_request_to_prompt_it(cluster, tmp_path):
    node = durable_node(cluster, tmp_path, "8MiB")
    with RawClient(node.address) as client:
        for number in range(MANY):
            client.store(block_id(number), b"old", generation=OLD)
    restart(node)
    with RawClient(node.address) as client:
        assert client.get(block_id(MANY - 1), 3) == b"old"
        retire_at(node.address, OLD)
        assert client.get(block_id(MANY - 2), 3) is None
    eventually(lambda: node.stats().used_bytes == 0)


def test_room_for_a_large_offload_among_small_blocks_is_made_a_little_at_a_time():
    index, size = Index(4 * MANY * GRAIN_BYTES), MANY // 4 * GRAIN_BYTES
    fill(index, 4 * MANY)
    ready = False
    while not ready:
        before, ready = segments(index), index.prepare(size)
        assert before - segments(index) <= MOST_AT_ONCE
    before = segments(index)
    store(index, run_of(random.Random(0), 1), size)
    assert before - segments(index) <= MOST_AT_ONCE


def test_nothing_is_evicted_ahead_where_eviction_is_quick():
    index = Index(MANY * GRAIN_BYTES)
    fill(index, MANY // 8, size=8 * GRAIN_BYTES)
    assert index.prepare(MANY * GRAIN_BYTES) and not index.stats.evicted


@pytest.mark.parametrize("lasting_blocks", [0, 2])
def test_large_blocks_lie_in_few_extents_once_small_ones_have_gone(lasting_blocks):
    rng, size = random.Random(0), 128 * GRAIN_BYTES
    index = Index(64 * size)
    small = fill(index, 64 * 128, identity=b"s" * 16)
    rng.shuffle(small)
    for block in small:  # so they go in an order that has nothing to do with where they lie
        index.published.touch([block], 0)
    large = [rng.randbytes(16) for _ in range(64 * 16)]
    lasting = large[:lasting_blocks]
    for block in large:
        store(index, [block], size)
        index.published.touch(lasting, 0)
    extents = [len(found[1]) for found in served(index, large[-40:]).values()]
    assert len(extents) == 40 and sum(extents) / 40 <= 8
    assert index.snapshot().used_bytes >= 0.85 * 64 * size


def test_the_collector_has_nothing_more_to_look_at_in_a_larger_index():
    index = Disk(cells=4 * MANY).open(4 << 20)
    fill(index, 100)
    gc.collect()
    before = len(gc.get_objects())
    for _ in range(MANY // 4):
        store(index, chain := run_of(random.Random(index.order), 4))
        index.published.touch(chain[:2], 0)
    gc.collect()
    assert len(gc.get_objects()) - before < 200


def test_an_index_that_is_let_go_leaves_nothing_behind():
    tracemalloc.start()
    try:
        fill(Index(4 << 20))
        gc.collect()
        left_bytes, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert left_bytes < peak_bytes / 10


def test_a_node_grants_no_turn_for_a_large_block_until_it_has_made_most_of_the_room():
    index, size, sent, opened = Index(4 * MANY * GRAIN_BYTES), MANY // 4 * GRAIN_BYTES, [], []
    fill(index, 4 * MANY)
    network = SimpleNamespace(
        loop=SimpleNamespace(now=0.0, flush=lambda: None),
        rng=random.Random(0),
        **dict.fromkeys(("date", "clock", "raw_clock"), lambda: 0.0),
        machine=bytes,
        accept=lambda listener, purpose, admit, on_open, addresses: opened.append(on_open),
    )
    link = SimpleNamespace(queued_bytes=0, host="rank", least_round_trip_s=0.0, flush=lambda: None)
    link.send = lambda message, payload: sent.append(message)
    node = Node(network, None, None, index, lambda: 0.0)
    opened[0](link, b"")
    ask = Ask(1, Job(b"j" * 16, size, 10), Part((0,), (0,), size), 1, 1)
    link.handler.on_frame(msgpack.encode(ask), array("Q"), 0)
    assert node.turn() == 0 and not sent
    for _ in range(MANY // TURN_WORK):
        node.turn()
    assert msgpack.encode(Grant(1, 1)) in sent
    assert size - index.arena.free_bytes <= MOST_AT_ONCE * GRAIN_BYTES
