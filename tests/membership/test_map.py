"""The map's arithmetic."""

import zlib
from math import ceil
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from kvpact.membership.fence import Lease, MapFence, salts_of
from kvpact.membership.storemap import (
    MIN_RANGES,
    RAMP_STEPS,
    begin_era,
    decode_map,
    encode_map,
    evict,
    first_map,
    is_even,
    step,
)

names = st.sampled_from([f"n{number}" for number in range(12)])
stores = st.dictionaries(names, st.integers(1, 4), min_size=1)


def equal(count):
    return {f"10.0.{number // 250}.{number % 250}:7400": 1 for number in range(count)}


def moves(old, new):
    """Each moved range's giver and taker. Exactly those ranges must carry the new version."""
    times = len(new.owners) // len(old.owners)
    pairs = [
        (old.nodes[a], new.nodes[b]) for a, b in zip(old.owners * times, new.owners, strict=True)
    ]
    for (giver, taker), before, after in zip(pairs, old.since * times, new.since, strict=True):
        assert after == (before if giver == taker else new.version)
    return [pair for pair in pairs if pair[0] != pair[1]]


def settle(current, wanted, silent=()):
    """The last map, and the moves of each step towards it."""
    steps = []
    while new := step(current, wanted, silent, Random(len(steps))):
        steps.append(moves(current, new))
        assert {taker for _, taker in steps[-1]} <= wanted.keys() & set(current.nodes)
        assert (new.handover == new.version) == bool(steps[-1])
        assert not steps[-1] or set(new.givers) == {giver for giver, _ in steps[-1]}
        assert len(steps) < 200
        current = new
    return current, steps


@settings(max_examples=25, derandomize=True, deadline=None)
@given(stores, stores)
def test_steps_reach_fair_shares_and_no_node_both_gives_and_takes(first, wanted):
    current, steps = settle(first_map(first, Random(0)), wanted)
    assert is_even(current, wanted) and decode_map(encode_map(current)) == current
    moved = [pair for pairs in steps for pair in pairs]
    assert not {giver for giver, _ in moved} & {taker for _, taker in moved}


@pytest.mark.parametrize("count", [1, 47, 160, 999])
def test_a_join_and_a_drain_move_only_that_nodes_share(count):
    before = equal(count)
    joined, steps = settle(first_map(before, Random(0)), before | {"new": 1})
    share = len(joined.owners) / (count + 1)
    moved = [taker for pairs in steps for _, taker in pairs]
    assert set(moved) == {"new"} and len(moved) <= ceil(share)
    assert max(map(len, steps)) <= max(ceil(share / RAMP_STEPS), len(joined.owners) / 256)
    _, steps = settle(joined, before)
    assert [giver for pairs in steps for giver, _ in pairs] == moved


@pytest.mark.parametrize("count", [48, 170, 171, 1000])
def test_shares_follow_capacity_within_five_percent_as_a_store_grows(count):
    wanted = {node: 1 + index % 3 for index, node in enumerate(equal(count))}
    for capacities in (equal(count), wanted):
        current, _ = settle(first_map(equal(40), Random(0)), capacities)
        per_byte = [ranges / capacities[node] for node, ranges in current.shares().items()]
        assert max(per_byte) / min(per_byte) < 1.05


def test_a_join_does_not_wait_for_a_silent_member_and_is_finished_later():
    wanted = equal(8) | {"new": 1}
    silent = next(iter(wanted))
    current, steps = settle(first_map(equal(8), Random(0)), wanted, [silent])
    assert current.shares()["new"] > 0.85 * MIN_RANGES / 9
    assert not [pair for pairs in steps for pair in pairs if silent in pair]
    assert is_even(settle(current, wanted)[0], wanted)


@settings(max_examples=25, derandomize=True, deadline=None)
@given(stores, stores)
def test_an_eviction_moves_only_the_victims_ranges(victims, others):
    heirs = {node: size for node, size in others.items() if node not in victims} or {"heir": 1}
    old = first_map(victims | heirs, Random(0))
    new = evict(old, victims, heirs, Random(0))
    assert {giver for giver, _ in moves(old, new)} == victims.keys() == set(new.lost)
    assert is_even(new, heirs)


def name_by(store_map, block):
    fence = MapFence(None, lambda: 0, lambda: 1000)
    fence.lease = Lease(1, salts_of(store_map, "a:1", "contents", True))
    return fence.names([block])[0]


def test_blocks_of_a_first_release_map_keep_their_names_through_its_upgrade_and_growth():
    fields = {"version": 9, "nodes": ["a:1"], "handover": 0, "lost": []}
    fields |= {"owners": [0] * 4096, "since": [7] * 4096}
    old, block = decode_map(zlib.compress(msgpack.encode(fields))), bytes(range(16))
    upgraded = begin_era(old, Random(0), keep_blocks=True)
    grown = step(upgraded, equal(200) | {"a:1": 1}, (), Random(0))
    assert len(grown.owners) > len(old.owners)
    assert {name_by(m, block).hex() for m in (old, upgraded, grown)} == {
        "89e34e60ca9185438245b94163b75753"
    }
    assert name_by(begin_era(grown, Random(1)), block) not in (b"", name_by(old, block))
