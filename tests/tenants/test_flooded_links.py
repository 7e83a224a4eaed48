"""A flood of offloads beside other tenants', on a modelled link that those nearly fill."""

from collections import deque
from dataclasses import dataclass
from math import inf
from random import Random
from statistics import median

import pytest

from kvpact.node.link.turns import Transfer, Turns
from kvpact.node.serve.context import OFFLOAD_STRETCH
from kvpact.protocol.messages import TICKETS, Job
from kvpact.timing import LONGEST_WAIT_S, SHORT_WAIT_S, TICK_S

RATE, ROUND_TRIP_S, BLOCK_BYTES, SECONDS = 50e6 / 8, 0.001, 16 << 10, 40
LOAD = 0.69  # of the link, which the others fill
FLOODER = b"flooder"
OTHERS = [b"%d" % number for number in range(100)]


@dataclass
class Offload:
    came_s: float
    job: Job
    is_shed: bool = False
    took_s: float = inf


def offloads(seed, tenants, load, from_s=0.0):
    """They come at random, and would fill that share of the link."""
    rng, sizes, made, at_s = Random(f"{seed} {tenants}"), (4, 16, 16, 32, 64, 128), [], from_s
    mean_s = sum(sizes) / len(sizes) * BLOCK_BYTES / RATE
    while (at_s := at_s + rng.expovariate(load / mean_s)) < SECONDS:
        job = Job(rng.randbytes(16), rng.choice(sizes) * BLOCK_BYTES, 60, rng.randint(1, TICKETS))
        job.tenant = rng.choice(tenants)
        made.append(Offload(at_s, job))
    return made


def carry(traffic):
    turns, now, free_s = Turns(OFFLOAD_STRETCH), 0.0, 0.0
    coming, flying = deque(sorted(traffic, key=lambda each: each.came_s)), deque()

    def ask(offload):
        def send(turn):
            nonlocal free_s
            if turn.timed:
                turns.echoed(ROUND_TRIP_S, now)
            free_s = max(free_s, now + ROUND_TRIP_S) + turn.size_bytes / RATE
            flying.append((free_s, turn, offload))

        def shed():
            offload.is_shed = True
            turns.remove(transfer, now)

        transfer = Transfer(offload.job.size_bytes // BLOCK_BYTES, BLOCK_BYTES, 128, send, shed)
        offload.is_shed = not turns.add(transfer, offload.job, now)

    while coming or turns.jobs:
        while flying and flying[0][0] <= now:
            _, turn, offload = flying.popleft()
            turns.ended(turn, now)
            offload.took_s = now - offload.came_s
        while coming and coming[0].came_s <= now:
            ask(coming.popleft())
        wakes_s = now + max(min(turns.advance(now), TICK_S), 1e-6)
        now = min(wakes_s, flying[0][0] if flying else inf, coming[0].came_s if coming else inf)


def share_of_link(traffic):
    return sum(each.job.size_bytes for each in traffic if not each.is_shed) / (RATE * SECONDS)


def tail_s(traffic):
    return sorted(each.took_s for each in traffic)[int(0.95 * len(traffic))]


@pytest.mark.parametrize("times", [1, 3])
@pytest.mark.parametrize("seed", range(3))
def test_a_flood_gets_no_other_tenants_offload_shed_and_adds_little_to_their_tail(seed, times):
    alone, others = offloads(seed, OTHERS, LOAD), offloads(seed, OTHERS, LOAD)
    carry(alone)
    carry(others + (flood := offloads(seed, [FLOODER], times * LOAD)))
    assert sum(each.is_shed for each in others) == 0
    assert tail_s(others) < tail_s(alone) + SHORT_WAIT_S
    assert share_of_link(others + flood) > 0.95  # the flood has what they leave
    assert max(each.took_s for each in flood if not each.is_shed) < 2 * LONGEST_WAIT_S


def test_nor_does_a_flood_that_begins_on_a_busy_link():
    for seed in range(6):
        others = offloads(seed, OTHERS, LOAD)
        carry(others + offloads(seed, [FLOODER], 3 * LOAD, from_s=15))
        assert sum(each.is_shed for each in others) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K525: it is owed a sixth")
def test_nor_does_a_small_flood_beside_a_few_tenants():
    for seed in range(6):
        alone, others = offloads(seed, OTHERS[:5], LOAD), offloads(seed, OTHERS[:5], LOAD)
        carry(alone)
        carry(others + offloads(seed, [FLOODER], LOAD))
        assert sum(each.is_shed for each in others) <= sum(each.is_shed for each in alone)


def test_others_that_overload_the_link_by_themselves_are_still_shed_by_ticket():
    def usual_s(traffic):
        return median(each.took_s for each in traffic if not each.is_shed)

    alone, others = offloads(0, OTHERS, 2), offloads(0, OTHERS, 2)
    carry(alone)
    carry(others + offloads(0, [FLOODER], 6))
    assert usual_s(others) < usual_s(alone) + SHORT_WAIT_S
    assert not any(each.is_shed for each in others if each.job.ticket < TICKETS / 32)


def test_what_a_flood_has_queued_before_it_is_known_holds_up_the_others_little():
    waits_s = []
    for seed in range(6):
        others = offloads(seed, OTHERS, LOAD)
        carry(others + offloads(seed, [FLOODER], 3 * LOAD, from_s=15))
        waits_s += [each.took_s for each in others if 15 < each.came_s < 20]
    assert sum(wait_s > 2 for wait_s in waits_s) < len(waits_s) / 10
