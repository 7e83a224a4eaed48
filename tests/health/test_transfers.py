"""What a rank sends to its nodes, in which order, and when it gives up on one."""

import gc
import sys
from random import Random
from unittest import mock

import pytest
from health.stand_in import Client, Rank

from kvpact.backends.task import CLAIM, GET, OFFER, PUT
from kvpact.protocol import codes
from kvpact.timing import IDLE_LINK_S, LONGEST_WAIT_S, NODE_SILENCE_S, STILL_S, TICK_S

MB = 1 << 20
both_kinds = pytest.mark.parametrize("grants_turns", [True, False])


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


def test_a_node_that_grants_no_turns_is_sent_a_window_each_way():
    rank = Rank(1, grants_turns=False)
    rank.nodes["n0"].bytes_per_s = 100 * MB
    window = rank.transfers.nodes.window_blocks
    offloads = [rank.start(PUT, (0, 1)) for _ in range(2000)]
    rank.run(0.5)
    reload = rank.start(GET, (0, 1000))
    assert flying(rank, GET)  # it does not wait its turn behind them
    rank.run(0.5)
    done = len(rank.done_s)
    assert 0 < flying(rank, PUT) <= window and 0 < flying(rank, GET) < 1.5 * window
    rank.run(0.5)
    assert len(rank.done_s) > done and reload not in rank.done_s and offloads[-1] not in rank.done_s


def test_a_short_reload_does_not_wait_for_a_long_one():
    rank = Rank(1, grants_turns=False)
    rank.nodes["n0"].bytes_per_s = 100 * MB
    long, short = rank.start(GET, (0, 2000)), rank.start(GET, (0, 4))
    rank.run(1)
    assert rank.succeeded(short) and long not in rank.done_s


def test_a_transfer_that_cannot_be_abandoned_loses_its_link_if_nothing_else_is_on_it():
    rank = Rank(1, slice_bytes=8 * MB, grants_turns=False)
    rank.nodes["n0"].bytes_per_s = 4 * MB
    for _ in range(6):
        offload = rank.start(PUT, (0, 4))
        rank.run(0.1)
        rank.transfers.stop(offload, codes.CANCELLED)
        rank.run(1)
        assert offload in rank.done_s and not rank.succeeded(offload)
    assert not rank.reports


def test_a_transfer_that_is_abandoned_at_the_second_try_holds_up_no_later_one(monkeypatch):
    rank = Rank(1, grants_turns=False)
    late = rank.start(PUT, (0, 1))
    rank.transfers.stop(late, codes.DEADLINE)
    monkeypatch.setattr(Client, "abandon", lambda client, batch: True)
    rank.transfers.stop(late, codes.CANCELLED)
    later = rank.start(PUT, (0, 1))
    rank.run(0.5)
    assert rank.succeeded(later)


def test_work_on_a_link_that_is_closed_for_a_deadline_goes_again():
    rank = Rank(1, grants_turns=False)
    rank.nodes["n0"].paused = True
    innocent, late = rank.start(PUT, (0, 1)), rank.start(PUT, (0, 1))
    rank.transfers.stop(late, codes.DEADLINE)
    rank.run(0.1)
    assert list(rank.done_s) == [late]
    rank.nodes["n0"].paused = False
    rank.run(0.1)
    assert rank.succeeded(innocent) and not rank.reports


def test_a_link_that_stands_still_while_the_other_talks_is_replaced():
    rank = Rank(1, grants_turns=False)
    rank.nodes["n0"].links[1].jobs = mock.MagicMock()  # takes requests, and never serves them
    offload = rank.start(PUT, (0, 1))
    rank.run(STILL_S)
    assert rank.succeeded(offload) and not rank.reports


def test_slices_ahead_on_a_slowed_link_keep_a_transfer_waiting_no_longer_than_a_node_would():
    rank = Rank(1, slice_bytes=MB)
    rank.nodes["n0"].bytes_per_s = MB
    first, second = rank.start(PUT, (0, 20)), rank.start(PUT, (0, 1))
    rank.run(LONGEST_WAIT_S + STILL_S)
    still_s = [rank.loop.now - rank.transfers.moved_s(task) for task in (first, second)]
    assert still_s == pytest.approx([0, STILL_S], abs=0.1)
    assert rank.transfers.why_still(second) == codes.OVERLOADED


def test_cancelling_costs_the_same_however_much_is_queued():
    def cost(queued):
        rank = Rank(1, grants_turns=False)
        tasks = [rank.start(step, (0, 1)) for step in (PUT, GET) * queued]
        return calls_made(
            lambda: [rank.transfers.stop(task, codes.CANCELLED) for task in tasks[-100:]]
        )

    assert cost(4000) == cost(400)


def test_cancelling_frees_the_slots_of_a_slow_transfer_and_blames_nobody():
    rank = Rank(1, slice_bytes=8 * MB)
    rank.nodes["n0"].bytes_per_s = 4 * MB
    reload = rank.start(GET, (0, 4))
    for _ in range(6):
        offload = rank.start(PUT, (0, 4))
        rank.run(0.1)
        rank.transfers.stop(offload, codes.CANCELLED)
        assert offload in rank.done_s and not rank.succeeded(offload)
        rank.run(1)
    rank.run(3)
    assert rank.succeeded(reload) and not rank.reports


@both_kinds
def test_cancelling_costs_no_other_operation_on_the_same_link(grants_turns):
    rank = Rank(1, slice_bytes=2 * MB, grants_turns=grants_turns)
    rank.nodes["n0"].bytes_per_s = 1 * MB
    tasks = [rank.start(PUT, (0, 1)) for _ in range(6)]
    for task in tasks[::2]:
        rank.transfers.stop(task, codes.CANCELLED)
    rank.run(12)
    assert all(map(rank.succeeded, tasks[1::2])) and len(rank.done_s) == len(tasks)


@both_kinds
def test_a_paused_node_fails_its_blocks_after_one_silence_and_then_at_once(grants_turns):
    rank = Rank(2, grants_turns=grants_turns)
    rank.nodes["n0"].paused = True
    began_s, first = rank.loop.now, rank.start(GET, (0, 1), (1, 1))
    rank.run(1)
    assert rank.done_s[first] - began_s < NODE_SILENCE_S + 0.05
    assert list(first.codes) == [codes.NODE_UNHEALTHY, codes.HIT]
    for _ in range(50):
        assert rank.start(GET, (0, 1)) in rank.done_s and not rank.transfers.walks.usable(0)
        rank.run(0.1)


@pytest.mark.parametrize("seed", range(3))
@both_kinds
def test_nodes_that_are_all_busy_stay_healthy(seed, grants_turns):
    rank, rng = Rank(4, grants_turns=grants_turns), Random(seed)
    tasks = []
    for turn in range(60):
        for node in rank.nodes.values():  # a shared link, which saturates all at once
            node.bytes_per_s = 1000 * MB if turn < 10 else rng.uniform(0.5, 4) * MB
        tasks += [rank.start(rng.choice((GET, PUT)), (rng.randrange(4), 16)) for _ in range(4)]
        rank.run(0.1)
    assert not rank.transfers.nodes.troubles()
    assert all(rank.succeeded(task) for task in tasks if task in rank.done_s)


@both_kinds
def test_only_a_silence_of_the_full_length_is_sickness_whatever_came_before(grants_turns):
    rank = Rank(1, grants_turns=grants_turns)

    def survives(pause_s):
        rank.nodes["n0"].paused = True
        task = rank.start(GET, (0, 1))
        rank.run(pause_s)
        rank.nodes["n0"].paused = False
        rank.run(0.1)
        return rank.succeeded(task)

    assert all(survives(NODE_SILENCE_S - 0.05) for _ in range(5)) and not rank.reports
    rank.run(20)
    assert survives(NODE_SILENCE_S - 0.05) and not survives(NODE_SILENCE_S + 0.05)


def test_operations_that_give_up_early_do_not_hide_a_silent_node():
    rank = Rank(1)
    rank.nodes["n0"].paused = True
    for _ in range(18):
        task = rank.start(GET, (0, 1))
        rank.run(0.05)
        if task not in rank.done_s:
            rank.transfers.stop(task, codes.DEADLINE)
        assert task in rank.done_s
    assert not rank.transfers.walks.usable(0)


def test_a_restarted_node_serves_every_reload_before_it_takes_every_offload():
    rank = Rank(1)
    rank.nodes["n0"].paused = True
    rank.start(GET, (0, 1))
    rank.run(4 * NODE_SILENCE_S)
    rank.nodes["n0"].paused = False
    rank.run(2)
    reloads = [rank.start(GET, (place, 1)) for place in range(50)]
    rank.run(0.1)
    assert all(map(rank.succeeded, reloads))
    assert 0 < sum(map(rank.transfers.walks.usable, range(50))) < 50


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
        rank.transfers.settle(task, bytes([codes.STORED]))
    rank.run(9)
    rank.nodes["n0"].paused = False
    rank.run(5)
    assert rank.backend.settled == [task.offload for task in tasks] and rank.transfers.idle


def test_a_node_that_has_left_the_store_is_owed_no_verdict():
    rank = Rank(2)
    task = rank.start(PUT, (0, 1), (1, 1))
    rank.run(0.1)
    rank.backend.nodes = rank.backend.owners = ["n1"]
    rank.transfers.nodes.nodes_changed()
    rank.transfers.settle(task, bytes([codes.STORED]))
    rank.run(0.2)
    assert rank.backend.settled == [task.offload] and rank.transfers.idle


def test_slices_go_with_their_claim_only_if_they_are_few_and_claims_are_being_won():
    rank = Rank(1, slice_bytes=8192)

    def first_step(blocks=16, placed=True):
        sent = len(rank.backend.sent)
        rank.start(CLAIM, (0, blocks), placed=placed)
        rank.run(0.02)
        return rank.backend.sent[sent].step

    assert [first_step() for _ in range(34)] == [CLAIM] * 32 + [OFFER] * 2
    assert first_step(placed=False) is OFFER and first_step(blocks=256) is CLAIM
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
        return calls_made(lambda: rank.transfers.tick(verdicts_can_come=True))

    assert cost(400) == cost(48)


@pytest.mark.parametrize(("down", "least", "most"), [(0, 0, 0), (50, 0, 10), (1000, 1000, 1000)])
def test_a_large_store_is_sampled_unless_most_of_it_is_down(down, least, most):
    rank = Rank(1000, paused=down)
    rank.run(8 * NODE_SILENCE_S)
    assert least <= len(rank.transfers.nodes.troubles()) <= most
    assert sum(node.dials > 0 for node in rank.nodes.values()) <= max(down, 40)


@pytest.mark.parametrize(("pause_s", "sick"), [(1.2, False), (2.1, True)])
def test_a_node_that_is_slow_while_all_wait_for_cores_is_not_sick_unless_it_stays_so(pause_s, sick):
    rank = Rank(1)
    rank.nodes["n0"].paused = True
    task = rank.start(GET, (0, 1))
    for _ in range(round(pause_s / (2 * TICK_S))):  # each tick comes a tick late
        rank.loop.now += TICK_S
        rank.run(TICK_S)
    rank.nodes["n0"].paused = False
    rank.run(0.1)
    assert bool(rank.reports) == sick and rank.succeeded(task) != sick
