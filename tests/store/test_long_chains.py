"""A chain that is larger than the store keeps the longest prefix that fits."""

from array import array

import pytest

from kvpact import block_hashes
from kvpact.executor.matching.lineages import MAX_NAMED, MAX_PLACES, Lineages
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


def plan_of(places, blocks_each=256):
    tail = Tail(Groups(1, 1), (), 0, 0, last_place=places[-1])
    return Plan(0, [(place, blocks_each) for place in places], tail, 0)


def leading_to(lineages, place):
    return list(array("I", lineages.leading_to(place)))


def test_only_a_long_chain_names_its_places_and_its_parts_are_joined():
    lineages = Lineages()
    lineages.note(plan_of([1, 2], blocks_each=128), None)
    assert leading_to(lineages, 2) == []
    lineages.note(first := plan_of([1, 2, 1, 3]), None)
    lineages.note(plan_of([3, 4]), Cursor((), first.tail))
    assert leading_to(lineages, 1) == [1, 2, 3]
    assert leading_to(lineages, 4) == [1, 2, 3, 4]


def test_what_a_rank_remembers_of_chains_is_bounded():
    lineages, chain = Lineages(), list(range(MAX_PLACES + 1))
    lineages.note(plan_of(chain), None)
    assert leading_to(lineages, chain[-1]) == chain[:MAX_NAMED] and not leading_to(lineages, 0)
