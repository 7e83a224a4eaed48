"""What a rank sends to its nodes, in which order, and when it gives up on one."""

import gc
import sys
from random import Random

import pytest
from health.stand_in import STEP_S, Rank

from kvpact import codes
from kvpact.backends.base import CLAIM, GET, LOOKUP, OFFER, PUT
from kvpact.executor.nodes import IDLE_LINK_S
from kvpact.timing import HEARTBEAT_S

MB = 1 << 20


def calls_made(action):
    """A measure of work that a busy machine does not change."""
    count = 0

    def trace(*_):
        nonlocal count
        count += 1
        return trace

    earlier = sys.gettrace()
    gc.disable()  # finalizers would be counted
    sys.settrace(trace)
    try:
        action()
    finally:
        sys.settrace(earlier)
        gc.enable()
    return count


def flying(rank, step):
    links = rank.nodes["n0"].links
    batches = [batch for link in links for _, batch, _ in link.jobs if batch]
    return sum(len(batch.positions) for batch in batches if batch.step is step)


def test_offloads_yield_to_reloads_and_are_not_starved():
    rank = Rank(1)
    rank.nodes["n0"].bytes_per_s = 100 * MB
    offloads = [rank.start(PUT, (0, 1)) for _ in range(2000)]
    rank.run(0.5)
    alone = flying(rank, PUT)
    reload = rank.start(GET, (0, 1000))
    assert flying(rank, GET)  # it does not wait its turn behind them
    rank.run(0.5)
    done = len(rank.done_s)
    assert 0 < flying(rank, PUT) <= alone / 4 and flying(rank, GET) >= alone / 2
    rank.run(0.5)
    assert len(rank.done_s) > done and reload not in rank.done_s and offloads[-1] not in rank.done_s


def test_a_short_reload_does_not_wait_for_a_long_one():
    rank = Rank(1)
    rank.nodes["n0"].bytes_per_s = 100 * MB
    long, short = rank.start(GET, (0, 2000)), rank.start(GET, (0, 4))
    rank.run(1)
    assert rank.succeeded(short) and long not in rank.done_s


def test_equal_reloads_end_one_after_another():
    rank = Rank(1)
    rank.nodes["n0"].bytes_per_s = 100 * MB
    began_s, reloads = rank.loop.now, [rank.start(GET, (0, 100)) for _ in range(8)]
    rank.run(2.5)
    assert [round((rank.done_s[task] - began_s) / 0.25) for task in reloads] == list(range(1, 9))


def test_cancelling_costs_the_same_however_much_is_queued():
    def cost(queued):
        rank = Rank(1)
        tasks = [rank.start(step, (0, 1)) for step in (PUT, GET) * queued]
        return calls_made(lambda: [rank.dispatcher.cancel(task) for task in tasks[-100:]])

    assert cost(4000) == cost(400)


def test_cancelling_frees_the_slots_of_a_slow_transfer_and_blames_nobody():
    rank = Rank(1, slice_bytes=8 * MB)
    rank.nodes["n0"].bytes_per_s = 4 * MB
    reload = rank.start(GET, (0, 4))
    for _ in range(6):
        offload = rank.start(PUT, (0, 4))
        rank.run(0.1)
        rank.dispatcher.cancel(offload)
        rank.run(1)
        assert offload in rank.done_s and not rank.succeeded(offload)
    rank.run(3)
    assert rank.succeeded(reload) and not rank.reports


def test_cancelling_costs_no_other_operation_on_the_same_link():
    rank = Rank(1, slice_bytes=2 * MB)
    rank.nodes["n0"].bytes_per_s = 1 * MB
    tasks = [rank.start(PUT, (0, 1)) for _ in range(6)]
    for task in tasks[::2]:
        rank.dispatcher.cancel(task)
    rank.run(12)
    assert all(map(rank.succeeded, tasks[1::2])) and len(rank.done_s) == len(tasks)


def test_a_stalled_link_fails_its_own_work_while_the_other_goes_on():
    rank = Rank(1)
    rank.nodes["n0"].links[1].stalled = True
    offload, lookups = rank.start(PUT, (0, 200)), []
    for _ in range(15):
        lookups.append(rank.start(LOOKUP, (0, 1)))
        rank.run(0.1)
    assert offload in rank.done_s and not rank.succeeded(offload)
    again = rank.start(PUT, (0, 200))
    rank.run(0.5)
    assert all(map(rank.succeeded, [*lookups, again])) and not rank.reports


def test_a_paused_node_fails_its_blocks_in_half_a_second_and_then_at_once():
    rank = Rank(2)
    rank.nodes["n0"].paused = True
    began_s, first = rank.loop.now, rank.start(GET, (0, 1), (1, 1))
    rank.run(0.1)
    assert rank.dispatcher.stalled(first)
    rank.run(0.5)
    assert rank.done_s[first] - began_s < 0.55
    assert list(first.codes) == [codes.NODE_UNHEALTHY, codes.HIT]
    for _ in range(50):
        assert rank.start(GET, (0, 1)) in rank.done_s and not rank.dispatcher.usable(0)
        rank.run(0.1)


@pytest.mark.parametrize("seed", range(3))
def test_nodes_that_are_all_busy_stay_healthy(seed):
    rank, rng = Rank(4), Random(seed)
    tasks = []
    for turn in range(60):
        for node in rank.nodes.values():  # a shared link, which saturates all at once
            node.bytes_per_s = 1000 * MB if turn < 10 else rng.uniform(0.5, 4) * MB
        tasks += [rank.start(rng.choice((GET, PUT)), (rng.randrange(4), 16)) for _ in range(4)]
        rank.run(0.1)
    assert not rank.dispatcher.troubles()
    assert all(rank.succeeded(task) for task in tasks if task in rank.done_s)


def test_silences_that_ended_well_make_a_rank_more_patient_but_not_for_long():
    rank = Rank(1)

    def survives(pause_s):
        rank.nodes["n0"].paused = True
        task = rank.start(GET, (0, 1))
        rank.run(pause_s)
        rank.nodes["n0"].paused = False
        rank.run(0.1)
        return rank.succeeded(task)

    assert survives(0.4) and survives(1.2) and not survives(1.6)
    rank.run(20)
    assert not survives(0.6)


def test_an_idle_ranks_sleep_does_not_count_as_running_late():
    rank = Rank(1)
    rank.start(GET, (0, 1))
    while not rank.dispatcher.idle:
        rank.run(STEP_S)
    rank.loop.now += HEARTBEAT_S
    rank.nodes["n0"].paused = True
    task = rank.start(GET, (0, 1))
    rank.run(0.55)
    assert task in rank.done_s


def test_a_rank_is_less_patient_while_its_other_nodes_answer_on_time():
    rank = Rank(2)
    rank.nodes["n0"].paused = True
    late = rank.start(GET, (0, 1))
    rank.run(0.45)
    rank.nodes["n0"].paused = False
    rank.run(0.05)
    rank.nodes["n0"].paused = True
    lost = rank.start(GET, (0, 1))
    for _ in range(8):
        rank.start(GET, (1, 1))
        rank.run(0.1)
    assert rank.succeeded(late) and lost in rank.done_s


def load(rank, seconds, rng):
    """Reloads spread evenly over eight nodes. Returns each with its node and its start."""
    started = []
    for _ in range(round(seconds / 0.02)):
        place = rng.getrandbits(32)
        started.append((rank.start(GET, (place, 32)), place % 8, rank.loop.now))
        rank.run(0.02)
    return started


@pytest.mark.parametrize("seed", range(3))
def test_a_slow_node_is_routed_around_and_is_used_again_once_it_has_healed(seed):
    rank, rng = Rank(8, seed=seed), Random(seed)
    for node in rank.nodes.values():
        node.bytes_per_s = 1000 * MB
    rank.nodes["n0"].bytes_per_s = 5 * MB
    load(rank, 3, rng)
    started = load(rank, 20 + seed, rng)
    rank.nodes["n0"].bytes_per_s = 1000 * MB
    load(rank, 10, rng)
    waits_s = sorted(rank.done_s[task] - began_s for task, _, began_s in started)
    assert waits_s[-1] < 1.5 and waits_s[len(waits_s) * 99 // 100] < 0.1
    assert all(rank.succeeded(task) for task, node, _ in started if node)
    assert {report.node for report in rank.reports} == {"n0"} and not rank.dispatcher.troubles()


def test_a_restarted_node_serves_every_reload_before_it_takes_every_offload():
    rank = Rank(1)
    rank.nodes["n0"].paused = True
    rank.start(GET, (0, 1))
    rank.run(2)
    rank.nodes["n0"].paused = False
    rank.run(2)
    reloads = [rank.start(GET, (place, 1)) for place in range(50)]
    rank.run(0.1)
    assert all(map(rank.succeeded, reloads))
    assert 0 < sum(map(rank.dispatcher.usable, range(50))) < 50


@pytest.mark.parametrize("fault", ["none", "forgets", "falls silent"])
def test_a_rank_votes_no_where_a_node_may_have_dropped_what_it_staged(fault):
    rank = Rank(2)
    rank.nodes["n1"].bytes_per_s = 1 * MB
    rank.backend.models["n0"].bytes_per_s = 5 * MB
    task = rank.start(PUT, (0, 1), (1, 24))
    rank.run(1)
    rank.nodes["n0"].holds = fault != "forgets"
    rank.nodes["n0"].paused = fault == "falls silent"
    rank.run(6)
    first = codes.STORED if fault == "none" else codes.NODE_UNHEALTHY
    assert list(task.codes) == [first] + [codes.STORED] * 24


def test_no_verdict_is_lost_while_a_link_is_broken_for_nine_seconds():
    rank = Rank(1)
    tasks = [rank.start(PUT, (0, 1)) for _ in range(500)]
    rank.run(0.5)
    rank.nodes["n0"].paused = True
    for task in tasks:
        rank.dispatcher.settle(task, bytes([codes.STORED]))
        rank.dispatcher.decided(task)
    rank.run(9)
    rank.nodes["n0"].paused = False
    rank.run(5)
    assert rank.backend.settled == tasks and rank.dispatcher.idle


@pytest.mark.parametrize("seed", range(20))
def test_an_offload_starts_only_when_all_earlier_ones_of_its_keys_are_decided(seed):
    rank, rng, undecided = Rank(2), Random(seed), []
    for turn in range(150):
        if turn < 40:
            keys = [bytes([rng.randrange(12)]) for _ in range(rng.randint(1, 3))]
            undecided.append(rank.start(rng.choice((PUT, CLAIM)), (turn, len(keys)), keys=keys))
        rank.run(0.01)
        sent = {batch.task for batch in rank.backend.sent}
        for index, task in enumerate(undecided):
            earlier = {block for other in undecided[:index] for block in other.blocks}
            assert task not in sent or earlier.isdisjoint(task.blocks)
        if undecided and rng.random() < 0.2:
            rank.dispatcher.cancel(rng.choice(undecided))
        for task in [t for t in undecided if t in rank.done_s and rng.random() < 0.6]:
            undecided.remove(task)
            rank.dispatcher.decided(task)
    assert not undecided


def test_offloads_of_placed_keys_do_not_wait_for_each_others_verdicts():
    """Another rank may have started them in the other order."""
    rank = Rank(1)
    both = [rank.start(CLAIM, (0, 1), keys=[b"key"], placed=True) for _ in range(2)]
    rank.run(0.1)
    assert all(task in rank.done_s for task in both)


def test_an_offload_that_waits_for_an_earlier_ones_verdict_stands_still():
    rank = Rank(1)
    first, second = (rank.start(PUT, (0, 1), keys=[b"key"]) for _ in range(2))
    rank.run(0.1)
    assert rank.dispatcher.standing_still([second]) == [second]
    rank.dispatcher.cancel(second)
    assert rank.succeeded(first) and list(second.codes) == [codes.RIVAL_WRITE]


def test_an_offload_does_not_wait_for_ever_for_rivals_and_stores_its_other_runs():
    rank = Rank(2)
    rank.nodes["n0"].lost_claims, rank.nodes["n0"].bytes_per_s = codes.RIVAL_WRITE, MB
    task = rank.start(CLAIM, (0, 1), (1, 1))
    rank.run(1.9)
    assert task in rank.done_s and list(task.codes) == [codes.RIVAL_WRITE, codes.STORED]


def test_slices_go_with_their_claim_only_if_they_are_few_and_claims_are_being_won():
    rank = Rank(1, slice_bytes=4096)

    def first_step(blocks=16, placed=True):
        sent = len(rank.backend.sent)
        rank.start(CLAIM, (0, blocks), placed=placed)
        rank.run(0.02)
        return rank.backend.sent[sent].step

    assert [first_step() for _ in range(34)] == [CLAIM] * 32 + [OFFER] * 2
    assert first_step(placed=False) is first_step(blocks=1000) is CLAIM
    rank.nodes["n0"].lost_claims = codes.HIT
    assert [first_step() for _ in range(3)] == [OFFER, CLAIM, CLAIM]


def test_nodes_that_are_not_in_use_cost_no_link_and_no_work():
    def cost(node_count):
        rank = Rank(node_count)
        tasks = [rank.start(GET, (place, 1)) for place in range(node_count - 20, node_count)]
        rank.run(0.1)
        assert all(map(rank.succeeded, tasks))
        for _ in range(30):
            rank.start(GET, (0, 1))
            rank.run(0.1)
            rank.loop.now += IDLE_LINK_S / 24
        assert [name for name, node in rank.nodes.items() if node.links] == ["n0"]
        return calls_made(rank.dispatcher.tick)

    assert cost(400) == cost(48)


@pytest.mark.parametrize(("down", "least", "most"), [(0, 0, 0), (50, 0, 10), (1000, 1000, 1000)])
def test_a_large_store_is_sampled_unless_most_of_it_is_down(down, least, most):
    rank = Rank(1000, paused=down)
    rank.run(4)
    assert least <= len(rank.dispatcher.troubles()) <= most
    assert sum(node.dials > 0 for node in rank.nodes.values()) <= max(down, 40)
