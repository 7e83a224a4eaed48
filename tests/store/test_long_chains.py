"""A chain that is larger than the store keeps the longest prefix that fits."""

from array import array

import pytest

from kvpact import block_hashes
from kvpact.executor.matching.lineages import MAX_KEYS_BYTES, MAX_NAMED, MAX_PLACES, Lineages
from kvpact.keys.chains import WIDTH, Cursor, Groups, Plan, Tail

SLICE_BYTES = 16 << 10
FITS = 1200  # blocks, in the whole store


def matched(replica, hashes, part):
    """The chain's keys and its leading hits, from matches of `part` blocks each."""
    keys, hits, done = [], 0, None
    for at in range(0, len(hashes), part):
        done = replica.run("match", hashes[at : at + part], after=done)
        hits += done.leading_hits * (hits == at)
        keys += done.keys
    return keys, hits


@pytest.mark.parametrize(
    ("nodes", "blocks", "part", "chunk"),
    [
        (1, 1800, 4096, 64),
        (1, 3000, 256, 100),
        (2, 1800, 4096, 64),
        (4, 4000, 1024, 64),
        (6, 2000, 100, 32),
    ],
    ids=["one node", "matched in parts", "two nodes", "four nodes", "six nodes"],
)
def test_each_turn_hits_nearly_all_that_fits(cluster, nodes, blocks, part, chunk):
    for _ in range(nodes):
        cluster.node(str(FITS // nodes * SLICE_BYTES))
    replica = cluster.replica(1, chunk, SLICE_BYTES)
    hashes, all_hits = block_hashes(range(blocks), 1), []
    for _ in range(4):
        keys, hits = matched(replica, hashes, part)
        all_hits.append(hits)
        for kind, wanted in ("reload", keys[:hits]), ("offload", keys[hits:]):
            for at in range(0, len(wanted), chunk):
                some = wanted[at : at + chunk]
                assert all(replica.run(kind, some, range(len(some))).ok)
    # A node spares its newest tenth, and makes room for a chunk at a time.
    # The prefix ends when any node is full, and a group of four takes the start of each run.
    assert min(all_hits[1:]) >= min(nodes, WIDTH) * (0.9 * FITS / nodes - chunk), all_hits


def plain_turns(cluster, nodes, chunk, show_order, busy=False):
    """The leading hits of a chain of plain keys, in each turn after the first."""
    for _ in range(nodes):
        cluster.node(str(FITS // nodes * SLICE_BYTES))
    replica = cluster.replica(1, chunk, SLICE_BYTES)
    keys, all_hits = block_hashes(range(1800), 1), []
    for turn in range(4):
        show_order(replica, keys)
        hits = 0
        for at in range(0, len(keys), chunk):
            some = keys[at : at + chunk]
            if hits == at:
                hits += replica.run("reload", some, range(len(some))).leading_hits
            if some := some[max(hits - at, 0) :]:
                assert all(replica.run("offload", some, range(len(some)), if_absent=True).ok)
            if busy:
                replica.run("offload", [b"other %d %d" % (turn, at)], [0], if_absent=True)
        all_hits.append(hits)
    return all_hits[1:]


def by_a_lookup(replica, keys):
    replica.run("lookup", keys)


def by_matches(replica, keys):
    """As SGLang's adapter does, before it falls back on plain keys."""
    matched(replica, keys, 1024)


@pytest.mark.parametrize(
    ("nodes", "chunk", "show_order", "busy"),
    [(1, 64, by_a_lookup, False), (3, 100, by_matches, False), (1, 24, by_a_lookup, True)],
)
def test_a_chain_of_plain_keys_keeps_its_head_too(cluster, nodes, chunk, show_order, busy):
    hits = plain_turns(cluster, nodes, chunk, show_order, busy)
    assert min(hits) >= 0.9 * FITS - 3 * chunk, hits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K396: no call shows the order")
def test_plain_keys_that_no_call_lists_together_keep_their_head(cluster):
    assert min(plain_turns(cluster, 1, 64, lambda *_: None)) >= FITS / 4


def note(lineages, places, after=None, blocks_each=256):
    tail = Tail(Groups(1, 1), (), 0, 0, last_place=places[-1])
    plan = Plan(0, [(place, blocks_each) for place in places], tail, 0)
    blocks = len(places) * blocks_each
    lineages.note(plan, after, b"\1" * blocks, bytes(blocks))
    return Cursor((), tail)


def leading_to(lineages, place):
    return list(array("I", lineages.leading_to(place)))


def test_only_a_long_chain_names_its_places_and_its_parts_are_joined():
    lineages = Lineages()
    note(lineages, [1, 2], blocks_each=128)
    assert leading_to(lineages, 2) == []
    note(lineages, [3, 4], after=note(lineages, [1, 2, 1, 3]))
    assert leading_to(lineages, 1) == [1, 2, 3]
    assert leading_to(lineages, 4) == [1, 2, 3, 4]


def test_what_a_rank_remembers_of_chains_is_bounded():
    lineages, chain = Lineages(), list(range(MAX_PLACES + 1))
    note(lineages, chain)
    assert leading_to(lineages, chain[-1]) == chain[:MAX_NAMED] and not leading_to(lineages, 0)
    chains = [block_hashes([n] * 1024, 1) for n in range(MAX_KEYS_BYTES // 1024 // 32 + 1)]
    for keys in chains:
        lineages.note_lookup(bytes(map(len, keys)), b"".join(keys))
    assert [bool(lineages.leading_to_key(keys[5])) for keys in chains[:2]] == [False, True]
