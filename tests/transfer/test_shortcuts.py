"""A read goes to the copy that its match chose, and to its keys' own place for what that lacks."""

from array import array

import pytest
from transfer.moving_store import Rank, Store, block_id

from kvpact.backends.task import CLAIM, GET, LOOKUP
from kvpact.protocol import codes

HOME, STAMPS = 0, [11, 12, 13, 14, 15, 16]
BLOCKS = [block_id(HOME, stamp) for stamp in STAMPS]


def rank_of(places, seed=0):
    store = Store("abcd", seed)
    for place in places:
        for stamp in STAMPS:
            store.put(block_id(place, stamp), stamp)
    return Rank(store)


def match(rank, *shortcuts):
    rank.transfers.shortcuts.note(array("Q", STAMPS).tobytes(), shortcuts)


def read(rank, step=GET):
    """The codes, and the nodes that have answered."""
    for node in rank.store.nodes.values():
        node.requests.clear()
    task = rank.finish(rank.start(step, BLOCKS, STAMPS))
    assert rank.done.count(task) == 1
    return list(task.codes), {name for name, node in rank.store.nodes.items() if node.requests}


@pytest.mark.parametrize("step", [GET, LOOKUP])
def test_a_burst_of_reads_with_the_same_keys_goes_where_their_matches_chose(step):
    rank = rank_of(range(4))
    match(rank, (1, 0, 6)), match(rank), match(rank, (2, 0, 6)), match(rank, (3, 0, 6))
    assert [read(rank, step) for _ in range(5)] == [([codes.HIT] * 6, {n}) for n in "dcabb"]


@pytest.mark.parametrize("seed", range(40))
def test_a_read_hits_if_either_place_has_that_very_write(seed):
    rank = rank_of((), seed)
    store, rng = rank.store, rank.store.rng
    start, stop = sorted(rng.sample(range(7), 2))
    expected = [codes.ABSENT] * 6
    for at, stamp in enumerate(STAMPS):
        for place in (HOME, 1):
            if held := rng.choice((0, stamp, 99)):
                store.put(block_id(place, stamp), held)
            if held == stamp and (place == HOME or start <= at < stop):
                expected[at] = codes.HIT
    if seed % 2:
        store.move(HOME, "c"), store.tell_all(), store.push_one("a")
    match(rank, (1, start, stop))
    assert read(rank)[0] == expected


def test_a_silent_copy_costs_no_hit_and_is_left_alone_afterwards():
    rank = rank_of((HOME, 1))
    match(rank, (1, 0, 6))
    rank.store.nodes["b"].is_silent = True
    assert read(rank) == ([codes.HIT] * 6, {"a"})
    rank.store.nodes["b"].is_silent = False
    rank.store.run(30)
    assert read(rank) == ([codes.HIT] * 6, {"a"})


def test_a_damaged_copy_costs_no_hit():
    rank = rank_of((HOME, 1))
    match(rank, (1, 0, 6))
    rank.store.nodes["b"].is_damaged = True
    assert read(rank) == ([codes.HIT] * 6, {"a", "b"})


def test_a_block_is_not_called_absent_while_its_own_node_is_away():
    rank = rank_of((HOME,))
    rank.store.nodes["a"].is_silent = True
    for _ in range(3):
        match(rank, (1, 0, 6))
        assert read(rank)[0] == [codes.NODE_UNHEALTHY] * 6


def test_a_read_that_is_stopped_on_its_shortcut_ends_at_once():
    rank = rank_of((HOME,))
    match(rank, (1, 0, 6))
    rank.transfers.stop(task := rank.start(GET, BLOCKS, STAMPS), codes.NODE_UNHEALTHY)
    assert rank.done == [task] and list(task.codes) == [codes.NODE_UNHEALTHY] * 6


def test_an_offload_takes_no_shortcut():
    rank = rank_of((1,))
    match(rank, (1, 0, 6))
    task = rank.finish(rank.start(CLAIM, BLOCKS, STAMPS))
    assert list(rank.store.nodes["a"].staged[task.offload.tag]) == BLOCKS
