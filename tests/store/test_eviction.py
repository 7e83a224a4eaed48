import random
import tracemalloc
from array import array
from collections import OrderedDict

import pytest
from indexes import complete, held, part_of, run_of, store, walk
from reuse import agents, agents_and_scans, chat, passing_fashions, read_twice

from kvpact.node.eviction.policy import FLOOR_SHARE
from kvpact.node.index.index import Index
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload

SIZE = 4096


class Lru:
    def __init__(self, capacity_blocks):
        self.capacity_blocks, self.blocks = capacity_blocks, OrderedDict()

    def reload(self, blocks):
        for block in blocks:
            self.blocks.move_to_end(block)

    def offload(self, blocks):
        self.blocks.update(dict.fromkeys(blocks))
        self.reload(blocks)
        while len(self.blocks) > self.capacity_blocks:
            self.blocks.popitem(last=False)


class Node:
    def __init__(self, capacity_blocks):
        self.index = Index(capacity_blocks * SIZE)
        self.blocks = self.index.published.segments

    def reload(self, blocks):
        self.index.published.touch(blocks, 0)

    def offload(self, blocks):
        if blocks:
            self.index.settle(*complete(self.index, blocks, SIZE))


def prefix_hits(chains, kind, capacity_blocks, node_count=1):
    """Each request reloads its stored prefix from independent nodes, and offloads the rest."""
    nodes, hits = [kind(capacity_blocks // node_count) for _ in range(node_count)], 0
    for chain in chains:
        prefix = [*(b in nodes[b[0] % node_count].blocks for b in chain), False].index(False)
        hits += prefix
        for number, node in enumerate(nodes):
            node.reload([b for b in chain[:prefix] if b[0] % node_count == number])
            node.offload([b for b in chain[prefix:] if b[0] % node_count == number])
    return hits


def gain_over_lru(chains, capacity_blocks, node_count=1):
    ours, lru = (prefix_hits(chains, kind, capacity_blocks, node_count) for kind in (Node, Lru))
    return ours / lru


@pytest.mark.parametrize("node_count", [1, 8])
def test_beats_lru_when_chats_return_after_the_store_has_turned_over(node_count):
    assert gain_over_lru(chat(random.Random(1)), 800, node_count) >= 1.5


@pytest.mark.parametrize("node_count", [1, 8])
@pytest.mark.parametrize("capacity_blocks", [800, 3200])
@pytest.mark.parametrize("workload", [chat, agents, agents_and_scans, read_twice, passing_fashions])
def test_is_never_much_worse_than_lru(workload, capacity_blocks, node_count):
    assert gain_over_lru(workload(random.Random(2)), capacity_blocks, node_count) >= 0.95


def test_unlearns_chat_when_blocks_seen_twice_become_worthless():
    rng = random.Random(3)
    before, after = chat(rng), read_twice(rng)
    ours = prefix_hits(before + after, Node, 800) - prefix_hits(before, Node, 800)
    assert ours >= 0.95 * prefix_hits(after, Lru, 800)


def test_new_blocks_go_in_the_order_of_their_age_and_before_one_that_was_read():
    rng, index = random.Random(0), Index(4 * SIZE)
    a, b, c, d = blocks = [rng.randbytes(16) for _ in range(4)]
    for block in blocks:
        store(index, [block], SIZE)
    index.published.touch([b], 0)
    for victim in (a, c, d):
        assert held(index, [victim]) == [True]
        store(index, run_of(rng, 1), SIZE)
        assert held(index, [victim, b]) == [False, True]


@pytest.mark.parametrize("workload", [chat, agents_and_scans])
def test_a_new_block_stays_until_a_tenth_of_the_capacity_has_been_written_after_it(workload):
    node, written, new = Node(1600), 0, OrderedDict()
    for chain in workload(random.Random(4)):
        prefix = [*held(node.index, chain), False].index(False)
        node.reload(chain[:prefix])
        node.offload(chain[prefix:])
        written += len(chain) - prefix
        for block in chain[prefix:]:
            new[block] = written
            new.move_to_end(block)
        while new and written - next(iter(new.values())) > 1600 * FLOOR_SHARE:
            new.popitem(last=False)
        assert all(held(node.index, list(new)))
    assert written > 10 * 1600


def test_a_new_block_stays_even_if_every_other_was_read_after_it():
    rng, index = random.Random(0), Index(100 * SIZE)
    old = [rng.randbytes(16) for _ in range(100)]
    for block in old:
        store(index, [block], SIZE)
    store(index, new := run_of(rng, 1), SIZE)
    for _ in range(10):
        index.published.touch(old, 0)
        store(index, run_of(rng, 1), SIZE)
    assert held(index, new) == [True]


def test_staged_writes_are_refused_before_they_push_out_a_new_block():
    rng, index = random.Random(0), Index(100 * SIZE)
    complete(index, run_of(rng, 99), SIZE)
    store(index, new := run_of(rng, 1), SIZE)
    assert complete(index, run_of(rng, 1), SIZE)[1] == bytes([codes.STORE_FULL])
    assert held(index, new) == [True]


@pytest.mark.parametrize("seed", range(10))
def test_a_node_with_nothing_staged_takes_any_offload_that_fits(seed):
    rng, index = random.Random(seed), Index(100 * SIZE)
    for _ in range(200):
        size = rng.choice([1, SIZE, 30 * SIZE, 100 * SIZE])
        store(index, run_of(rng, rng.choice([1, min(100 * SIZE // size, 200)])), size)


@pytest.mark.parametrize("walks", [False, True])
def test_a_run_is_evicted_from_its_tail(walks):
    rng, index = random.Random(0), Index(400 * SIZE)
    chain, lengths = run_of(rng, 120), set()
    for at in range(0, 120, 30):
        if walks:
            walk(index, chain[: at + 30])
        store(index, chain[at : at + 30], SIZE)
        store(index, run_of(rng, 10), SIZE)
    for _ in range(700):
        store(index, run_of(rng, 7), SIZE)
        found = held(index, chain)
        assert found == sorted(found, reverse=True)
        lengths.add(sum(found))
    assert len(lengths) > 10 and 0 in lengths


def test_a_walk_keeps_blocks_that_nobody_reloads():
    rng, index = random.Random(0), Index(100 * SIZE)
    store(index, prompt := run_of(rng, 10), SIZE)
    for _ in range(100):
        assert walk(index, prompt + run_of(rng, 1)).held.index(0) == 10
        store(index, run_of(rng, 20), SIZE)


def tiers(index, blocks):
    return {segment.tier for _, segment, _, _ in index.published.stretches(blocks)}


def test_a_walk_and_the_reload_after_it_are_one_sighting():
    index = Index(100 * SIZE)
    store(index, chain := run_of(random.Random(0), 10), SIZE)
    walk(index, chain)
    walked = tiers(index, chain)
    for batch in (chain[:4], chain[4:]):
        index.published.touch(batch, 0)
    assert tiers(index, chain) == walked != {0}
    index.published.touch(chain, 0)
    assert min(tiers(index, chain)) > max(walked)


def test_requests_that_overlap_count_once_each_and_only_if_they_reload():
    index = Index(100 * SIZE)
    store(index, prompt := run_of(random.Random(0), 10), SIZE)
    for _ in range(5):
        walk(index, prompt)
    for _ in range(3):
        index.published.touch(prompt, 0)
    assert index.snapshot().hit_ratio == 3 / 4


def test_a_block_that_returns_promptly_rises_above_one_that_returns_late():
    rng, index = random.Random(0), Index(100 * SIZE)
    store(index, late := run_of(rng, 10), SIZE)
    for _ in range(200):  # 20 turnovers
        store(index, run_of(rng, 10), SIZE)
    store(index, prompt := run_of(rng, 10), SIZE)
    for _ in range(20):
        store(index, run_of(rng, 10), SIZE)
    assert not any(held(index, late + prompt))
    store(index, late + prompt, SIZE)
    assert min(tiers(index, prompt)) > max(tiers(index, late)) > 0


def test_a_block_that_returns_very_late_keeps_its_tier():
    rng, index = random.Random(0), Index(100 * SIZE)
    store(index, chain := run_of(rng, 10), SIZE)
    index.published.touch(chain, 0)
    before = tiers(index, chain)
    for _ in range(200):  # 20 turnovers
        store(index, run_of(rng, 10), SIZE)
    assert not any(held(index, chain))
    store(index, chain, SIZE)
    assert tiers(index, chain) == before == {2}


def store_from(index, position, blocks):
    """As the part of an offload whose earlier blocks go to other nodes."""
    count = position + len(blocks)
    offload = Offload(random.randbytes(16), b"generation", count, 1, SIZE)
    arrival = index.stage(
        index.begin(offload, 0), list(range(position, count)), blocks, part_of(0), 0
    )
    index.staged(arrival, array("Q", [0] * len(blocks)))
    index.settle(offload.tag, bytes([codes.STORED]) * count)


def test_of_runs_that_are_worth_the_same_the_deeper_goes_first_and_from_its_tail():
    rng, index = random.Random(0), Index(100 * SIZE)
    store(index, run_of(rng, 50), SIZE)
    shallow, deep = run_of(rng, 20), run_of(rng, 30)
    store_from(index, 0, shallow)
    store_from(index, 256, deep[:20])
    store_from(index, 0, deep[20:])  # a later turn's offload begins there
    for chain in (shallow, deep):
        index.published.touch(chain, 0)
    lengths = set()
    while any(found := held(index, deep)):
        assert all(held(index, shallow)) and found == sorted(found, reverse=True)
        lengths.add(sum(found))
        store(index, better := run_of(rng, 4), SIZE)
        for _ in range(4):
            index.published.touch(better, 0)
    assert len(lengths) > 3


@pytest.mark.parametrize("length", [1, 40])
def test_its_own_memory_stays_within_its_limit_however_small_the_blocks(length):
    rng, index = random.Random(0), Index(2 << 20)
    index.published.evictor.limit_memory(400_000)
    tracemalloc.start()
    try:
        for _ in range(4000 // length):
            store(index, chain := run_of(rng, length), 2048)
            walk(index, chain + run_of(rng, 1))
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < 400_000 + 50_000  # and an offload on its way
