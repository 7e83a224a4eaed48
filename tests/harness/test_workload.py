import itertools
import random
from collections import Counter

import msgspec
import pytest

from kvpact.harness.history import tables as t
from kvpact.harness.load.due import DueOperations
from kvpact.harness.load.slices import Slices
from kvpact.harness.workloads import Agents, Chat, Race, Request, Script, Steps, Trace
from kvpact.harness.workloads.requests import FIRST_PROMPT_KEY
from kvpact.harness.workloads.trace import Recorded

RECORDED = [Recorded(n / 2, [(0, 1), (1 + 9 * (n // 2), 3 + n % 2)], 1) for n in range(40)]
WORKLOADS = [
    Chat(2, 500),
    Chat(2, 2000, 0.7, 160, prompts=1, prompt_blocks=200),
    Agents(2, 5000, sessions=7),
    Race(2, 2000),
    Steps(2, [(5, 100), (15, 400)]),
    Trace(RECORDED, split=3, copies=4, echo=0.25),
]


def play(chat, replica, replicas, from_s, until_s):
    requests = chat.requests(replica, replicas, from_s)
    return list(itertools.takewhile(lambda request: request.due_s < until_s, requests))


@pytest.mark.parametrize("reload_share", [0, 25 / 85, 0.95])
def test_the_chat_offers_its_rate_and_mix(reload_share):
    requests = play(Chat(1, 1000, reload_share, think_s=0.1), 3, 24, 50, 200)
    reloads = sum(len(r.chain) - r.fresh for r in requests)
    offloads = sum(len(r.chain) if r.rewrite else r.fresh for r in requests)
    assert (reloads + offloads) / 150 == pytest.approx(1000, rel=0.05)
    assert reloads / (reloads + offloads) == pytest.approx(reload_share, abs=0.015)


@pytest.mark.parametrize("workload", WORKLOADS, ids=range(6))
def test_a_block_has_one_prefix_and_was_brought_before_it_is_wanted(workload):
    requests = [request for replica in range(3) for request in play(workload, replica, 3, 0, 20)]
    before = {}
    for request in sorted(requests, key=lambda request: request.due_s):
        chain = request.chain
        assert len(chain) <= workload.longest_request
        if not isinstance(workload, Trace):
            assert all(key in before for key in chain[request.shared : len(chain) - request.fresh])
        for earlier, key in itertools.pairwise([None, *chain]):
            assert before.setdefault(key, earlier) == earlier
    assert len(before) < 0.9 * sum(len(request.chain) for request in requests)


def test_every_step_offers_its_rate_and_the_same_mix():
    workload = Steps(1, [(1, 256), (10, 1600), (10, 16_000)])
    for begin_s, count in ((1, 1000), (11, 10_000)):
        requests = play(workload, 1, 2, begin_s, begin_s + 10)
        assert len(requests) == count
        assert sum(not request.fresh for request in requests) == pytest.approx(0.3 * count, abs=1)


def test_copies_of_a_trace_share_its_prompt_and_nothing_else():
    one, many = (play(Trace(RECORDED, split=3, copies=n), 0, 1, 0, 99) for n in (1, 4))
    assert len(many) == 4 * len(one) and one[0].chain == list(range(12))
    assert {tuple(request.chain[: request.shared]) for request in many} == {(0, 1, 2)}
    assert max(Counter(key for request in many for key in request.chain[3:]).values()) == 2


@pytest.mark.parametrize("chat", WORKLOADS, ids=range(6))
def test_a_restarted_rank_finds_its_place_and_reuses_no_id(chat):
    whole, rest = play(chat, 1, 2, 0, 20), play(chat, 1, 2, 7.3, 20)
    assert rest == [request for request in whole if request.due_s >= 7.3]
    assert [request.number for request in whole] == list(range(len(whole)))
    assert [r.due_s for r in whole] == sorted(r.due_s for r in whole)


def test_conversations_return_to_other_replicas_and_popularity_is_uneven():
    chat, written, reloads, moved = Chat(3, 500, fixed_load=True), {}, Counter(), 0
    requests = [(r, replica) for replica in range(4) for r in play(chat, replica, 4, 0, 20)]
    for request, replica in sorted(requests, key=lambda pair: pair[0].due_s):
        assert len(set(request.offload)) == len(request.offload) <= chat.least_slots
        own = [key for key in request.reload if key < FIRST_PROMPT_KEY]
        moved += any(written[key] != replica for key in own)  # each was offloaded before
        reloads.update(request.reload)
        written.update(dict.fromkeys(request.offload, replica))
    assert moved > len(requests) / 10
    assert reloads[FIRST_PROMPT_KEY] > 20 * reloads.total() / len(reloads)


def submitted(plan, requests, order_seed, hits):
    """Every kind's operations, when verdicts come in a random order."""
    plan = msgspec.structs.replace(plan, workload=Script(requests), seconds=99)
    due, order = DueOperations(plan, iter(requests)), random.Random(order_seed)
    open_operations, seen = [], {kind: [] for kind in range(len(t.KINDS))}
    for tick in itertools.count():
        due.advance(tick / 5)
        for kind in seen:
            while operation := due.head(kind):
                seen[kind].append((operation.op_id, list(operation.blocks)))
                open_operations.append(operation)
                due.pop(kind)
        if due.finished:
            return seen
        if open_operations:
            done = open_operations.pop(order.randrange(len(open_operations)))
            due.ended(done, [n < hits(done.op_id) for n in range(len(done.blocks))])


@pytest.mark.parametrize("retries", [False, True])
def test_ranks_derive_the_same_operations_whatever_order_verdicts_come_in(plan, retries):
    plan, field = (
        msgspec.structs.replace(plan, naive_retries=retries),
        ("chain", "offload")[retries],
    )
    requests = [Request(n, n / 8, **{field: range(n * 9, n * 9 + 6)}) for n in range(60)]
    requests.append(Request(60, 9, **{field: range(900, 950)}))
    seen, *others = (submitted(plan, requests, seed, lambda n: n % 7) for seed in range(5))
    assert others == [seen] * 4
    assert all(operations == sorted(operations) for operations in seen.values())
    if retries:
        assert dict(seen[t.OFFLOAD])[15] == [*range(135, 141), 30, 31, 32]
    else:
        assert (dict(seen[t.RELOAD])[2], dict(seen[t.OFFLOAD])[2]) == ([18, 19], [20, 21, 22, 23])


def test_a_long_chain_goes_in_parts_and_a_cached_prompt_is_not_reloaded(plan):
    plan = msgspec.structs.replace(plan, slots=4, prompt_cache=True)
    seen = submitted(plan, [Request(0, 0, chain=range(10), shared=3)], 0, [4, 1, 2].__getitem__)
    assert seen[t.LOOKUP] == [(0, [0, 1, 2, 3]), (1, [4, 5, 6, 7]), (2, [8, 9])]
    assert seen[t.RELOAD] == [(0, [3]), (1, [4])]
    assert seen[t.OFFLOAD] == [(1, [5, 6, 7]), (2, [8, 9])]


@pytest.mark.parametrize("size", [32, 100, 4096, 4097, 4096 + 24, 20_001])
def test_any_wrong_byte_in_a_slice_shows(size):
    memory, other_memory = memoryview(bytearray(3 * size)), memoryview(bytearray(3 * size))
    slices, other_rank = Slices(memory, 3, size, rank=0), Slices(other_memory, 3, size, rank=1)
    slices.stamp([0, 1], [7, 8], first_write=500, generation=2)
    other_rank.stamp([0], [7], first_write=500, generation=2)
    good = bytes(memory[:size])

    def read(data, key=7):
        memory[2 * size :] = data
        return slices.verify([2], [key])[0]

    assert read(good) == (500, 2)
    assert not slices.touched([2])
    assert read(memory[size : 2 * size], key=8) == (501, 2)
    assert read(good, key=8) is None
    assert read(other_memory[:size]) is None
    for place in {*range(32), size - 1, *random.Random(size).choices(range(size), k=50)}:
        damaged = bytearray(good)
        damaged[place] ^= 0x10
        assert read(damaged) != (500, 2)
    memory[2 * size :] = good
    assert slices.touched([2])
