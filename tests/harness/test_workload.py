import itertools
import random
from collections import Counter

import pytest

from kvpact.harness.history import tables as t
from kvpact.harness.load.due import DueOperations
from kvpact.harness.load.slices import Slices
from kvpact.harness.workloads.requests import FIRST_PROMPT_KEY, Chat, Request


def play(chat, replica, replicas, from_s, until_s):
    requests = chat.requests(replica, replicas, from_s)
    return list(itertools.takewhile(lambda request: request.due_s < until_s, requests))


@pytest.mark.parametrize("reload_share", [0, 25 / 85, 0.95])
def test_the_chat_offers_its_rate_and_mix(reload_share):
    requests = play(Chat(1, 1000, reload_share, think_s=0.1), 3, 24, 50, 200)
    reloads, offloads = (sum(len(r[field]) for r in requests) for field in (2, 3))
    assert (reloads + offloads) / 150 == pytest.approx(1000, rel=0.05)
    assert reloads / (reloads + offloads) == pytest.approx(reload_share, abs=0.015)


def test_a_restarted_rank_finds_its_place_and_reuses_no_id():
    chat = Chat(2, 500)
    whole, rest = play(chat, 1, 2, 0, 20), play(chat, 1, 2, 7.3, 20)
    assert rest == [request for request in whole if request.due_s >= 7.3]
    assert [request.number for request in whole] == list(range(len(whole)))
    assert [r.due_s for r in whole] == sorted(r.due_s for r in whole)


def test_conversations_return_to_other_replicas_and_popularity_is_uneven():
    chat, written, reloads, moved = Chat(3, 500), {}, Counter(), 0
    requests = [(r, replica) for replica in range(4) for r in play(chat, replica, 4, 0, 20)]
    for request, replica in sorted(requests, key=lambda pair: pair[0].due_s):
        assert len(set(request.offload)) == len(request.offload) <= chat.largest_operation
        own = [key for key in request.reload if key < FIRST_PROMPT_KEY]
        moved += any(written[key] != replica for key in own)  # each was offloaded before
        reloads.update(request.reload)
        written.update(dict.fromkeys(request.offload, replica))
    assert moved > len(requests) / 10
    assert reloads[FIRST_PROMPT_KEY] > 20 * reloads.total() / len(reloads)


@pytest.mark.parametrize("retry_blocks", [0, 50])
def test_ranks_derive_the_same_operations_whatever_order_verdicts_come_in(retry_blocks):
    def submitted(order_seed):
        field = "offload" if retry_blocks else "chain"
        requests = [Request(n, n / 8, **{field: range(n * 9, n * 9 + 6)}) for n in range(60)]
        due = DueOperations(iter(requests), 99, 99, retry_blocks)
        order, open_operations, seen = random.Random(order_seed), [], {k: [] for k in range(3)}
        for tick in itertools.count():
            due.advance(tick / 5)
            for kind in seen:
                while operation := due.head(kind):
                    seen[kind].append((operation.op_id, list(operation.keys)))
                    open_operations.append(operation)
                    due.pop(kind)
            if due.finished:
                return seen
            if open_operations:
                done = open_operations.pop(order.randrange(len(open_operations)))
                done.ok = [position < done.op_id % 7 for position in range(len(done.keys))]

    seen = submitted(0)
    assert all(submitted(seed) == seen for seed in range(1, 5))
    assert all(operations == sorted(operations) for operations in seen.values())
    if retry_blocks:
        assert dict(seen[t.OFFLOAD])[15] == [*range(135, 141), 30, 31, 32]
    else:
        assert (dict(seen[t.RELOAD])[2], dict(seen[t.OFFLOAD])[2]) == ([18, 19], [20, 21, 22, 23])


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
