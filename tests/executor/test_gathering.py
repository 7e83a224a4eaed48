"""The pairing of calls among the ranks that share an executor."""

from math import inf
from random import Random

import pytest

from kvpact.agreement.pairing import MAX_FAILED
from kvpact.executor.gathering import Gathering
from kvpact.ipc.records import MATCH, OFFLOAD, RELOAD, Submit
from kvpact.ipc.unpaired import MAX_UNPAIRED, UNPAIRED_BYTES, UnpairedNames
from kvpact.protocol import codes


def make(gathering, rank, key, handle=1, kind=OFFLOAD, keys=b"k", now=0.0, deadline_s=inf):
    op_id, name = (None, key) if isinstance(key, bytes) else (key, b"")
    submit = Submit(kind, op_id, name, b"weights", b"\1", keys, b"", b"slot %d" % handle)
    return gathering.take(rank, handle, submit, deadline_s, now)


def failed(gathering):
    """Each rank and code, since this was last asked."""
    failures, gathering.failures = gathering.failures, []
    return [(rank, f.code) for f in failures for rank, handle in f.handles.items() if handle]


@pytest.mark.parametrize("key", [7, b"name"])
def test_a_late_rank_has_voted_no_and_hears_so_at_once(key):
    gathering = Gathering(3, 1.0)
    make(gathering, 1, key), make(gathering, 0, key, now=0.9), gathering.tick(0.95)
    assert failed(gathering) == []
    gathering.tick(1.05)
    assert failed(gathering) == [(0, codes.PEER_LATE), (1, codes.PEER_LATE)]
    make(gathering, 2, key, now=1.1)
    assert failed(gathering) == [(2, codes.PEER_LATE)]


def test_a_skipped_id_fails_as_soon_as_a_later_one_is_seen():
    gathering = Gathering(2, 1.0)
    make(gathering, 0, 1), make(gathering, 1, 3), make(gathering, 0, 2)
    assert failed(gathering) == [(0, codes.PEER_SKIPPED)] * 2
    assert gathering.passed(OFFLOAD) == 2 and not make(gathering, 0, 3).missing


def test_a_name_that_a_rank_makes_twice_fails_both_times_and_for_its_peer():
    gathering = Gathering(2, 1.0)
    make(gathering, 0, b"name"), make(gathering, 0, b"name", 2), make(gathering, 1, b"name")
    assert failed(gathering) == [(rank, codes.PEER_MISMATCH) for rank in (0, 0, 1)]


def test_a_deadline_does_not_wait_for_a_late_rank_unless_the_call_is_a_match():
    gathering = Gathering(2, 1.0)
    for kind in (RELOAD, MATCH):
        make(gathering, 0, 1, kind=kind, deadline_s=0.05)
    assert gathering.due_s == 0.05
    gathering.meet_deadlines(0.05)
    assert failed(gathering) == [(0, codes.DEADLINE)] and gathering.due_s == inf
    match = make(gathering, 1, 1, kind=MATCH)
    assert (match.missing, match.code, match.deadline_s) == (0, 0, 0.05)


def test_a_successor_tells_a_rank_that_is_behind_of_the_names_that_others_have_passed():
    lists = [UnpairedNames(memoryview(bytearray(UNPAIRED_BYTES))) for _ in range(2)]
    names = [b"%16d" % n for n in range(MAX_UNPAIRED + 5)]
    for name in names:
        lists[0].add(OFFLOAD, name)
    assert lists[0].all() == [(OFFLOAD, name) for name in names[5:]]
    gathering = Gathering(2, 1.0)
    gathering.recall([each.all() for each in lists])
    for name in names:
        make(gathering, 1, name)
    assert len(failed(gathering)) == MAX_UNPAIRED and not gathering.failed_names


def test_a_rank_that_makes_no_calls_costs_bounded_memory():
    gathering = Gathering(2, 1.0)
    for number in range(MAX_FAILED + 100):
        make(gathering, 0, number), make(gathering, 0, b"%d" % number)
    gathering.tick(2)
    assert not gathering.waiting and len(gathering.failed_names) == MAX_FAILED
    assert sum(map(len, gathering._ahead[OFFLOAD])) <= MAX_FAILED


@pytest.mark.parametrize("seed", range(40))
def test_each_call_ends_once_and_is_an_operation_exactly_if_all_ranks_made_it_alike(seed):
    rng = Random(seed)
    size, numbers = rng.choice([1, 2, 3, 8]), range(1, 80)
    keys = {n: (rng.randrange(2), rng.choice([n, b"%d" % n])) for n in numbers}
    ways = ["makes", "differs", "refuses", "is turned away", "skips"], [8 * size, 1, 1, 1, 1]
    does = {(rank, n): rng.choices(*ways)[0] for rank in range(size) for n in numbers}
    # Ids rise, and names come in any order.
    scripts = [
        sorted(numbers, key=lambda n: n if keys[n][1] == n else rng.uniform(0, 80))
        for _ in range(size)
    ]
    gathering, operations, made = Gathering(size, 1.0), [], []
    for rank in rng.sample(range(size), size * len(numbers), counts=[len(numbers)] * size):
        number = scripts[rank].pop(0)
        (kind, key), way, handle = keys[number], does[rank, number], 100 * number + rank
        if way in ("makes", "differs"):
            made.append(handle)
            call = make(gathering, rank, key, handle, kind, way.encode())
            if not (call.missing or call.code):
                assert call.handles == [100 * number + each for each in range(size)]
                assert call.slots == [b"slot %d" % each for each in call.handles]
                operations.append(number)
        elif way == "is turned away" and key == number:
            gathering.skip(rank, kind, key)
        elif way != "skips":
            gathering.refuse(rank, kind, *((key, b"") if key == number else (None, key)))
        ids = [key for key in gathering.waiting if isinstance(key[1], int)]
        assert all(op_id > gathering.passed(kind) for kind, op_id in ids)
    gathering.tick(2)
    alike = [n for n in numbers if {does[r, n] for r in range(size)} in ({"makes"}, {"differs"})]
    assert sorted(operations) == alike
    ended = [handle for each in gathering.failures for handle in each.handles.values() if handle]
    assert sorted(ended + [100 * n + r for n in operations for r in range(size)]) == sorted(made)
