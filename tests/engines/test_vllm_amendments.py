"""A request's retention and copies reach those of its blocks that were stored before it came."""

import threading
from functools import partial
from unittest import mock

import pytest
from cluster import eventually
from engines.vllm_rig import BLOCK
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

from kvpact import Completion, Kind, MissCause
from kvpact.adapters.vllm.transfers import WorkerTransfers
from kvpact.client.calls import OpenCalls
from kvpact.protocol import codes

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
START = PROMPT[: 10 * BLOCK + 1]
KEEP = {"kvpact_retain_s": 600}


def retains_all(store):
    return (stats := store.stats()).retained_bytes == stats.used_bytes > 0


def test_a_consumer_retains_the_prompt_and_the_answer(start, store):
    start().generate(PROMPT, new_tokens=3 * BLOCK)
    consumer = start(role="kv_consumer")
    consumer.generate(PROMPT, new_tokens=3 * BLOCK, arguments=KEEP)
    eventually(lambda: consumer.step() or retains_all(store), 30)


def test_a_retention_that_is_due_before_the_first_step_waits_for_the_workers(start, store):
    start(generation="second").generate(PROMPT)
    engine = start(follow_weight_version=True)
    engine.name_weights("second")
    request = engine.add(PROMPT, arguments=KEEP)
    engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
    engine.generate([1, 2, 3])
    eventually(lambda: engine.step() or retains_all(store), 30)


def test_a_retention_is_repeated_for_blocks_that_were_out_of_reach(start, store):
    engine, writer = start(role="kv_consumer"), start()
    with mock.patch.object(Completion, "miss_cause", MissCause.LOST):
        engine.generate(PROMPT, arguments=KEEP)
    writer.generate(PROMPT)  # as if their node were back
    eventually(lambda: engine.step() or retains_all(store), 30)


def failing(kind, code, after=0):
    """Calls of that kind fail from that block on, whatever the store says."""
    decide = OpenCalls._decide

    def fail(calls, handle, verdict, *more):
        if calls.undecided[handle].kind is kind:
            verdict = verdict[:after].ljust(len(verdict), codes.whole(code))
        decide(calls, handle, verdict, *more)

    return mock.patch.object(OpenCalls, "_decide", fail)


@pytest.mark.parametrize("copies", [1, 2])
def test_the_blocks_of_a_partial_reload_get_a_second_copy(cluster, start, store, copies):
    nodes = [store, cluster.node()]
    start().generate(PROMPT)
    with failing(Kind.RELOAD, codes.ABSENT, after=10):
        start(copies=copies).generate(PROMPT, arguments={"kvpact_copies": 2})
    assert sum(node.stats().blocks for node in nodes) == 2 * 20


def test_a_consumer_says_that_it_makes_no_second_copy(start):
    engine = start(role="kv_consumer")
    engine.generate(PROMPT, arguments={"kvpact_copies": 2})
    assert "second copy" in engine.answers["r0"]["kvpact_error"]


@pytest.mark.parametrize(
    "state", [PauseState.UNPAUSED, PauseState.PAUSED_ALL], ids=["idle", "paused"]
)
def test_an_engine_repeats_a_retention_until_the_store_is_back(start, store, monkeypatch, state):
    monkeypatch.setattr("kvpact.adapters.vllm.planner.PAUSE_S", -1)
    engine, woken = start(deadline_margin_s=0.2), threading.Event()
    engine.connector.bind_alarm(woken.set)
    start().generate(PROMPT)
    store.pause()
    engine.generate(PROMPT, arguments=KEEP)
    engine.scheduler.set_pause_state(state)
    store.resume()

    def is_retained():
        if woken.is_set():
            woken.clear()
            engine.run()
        return retains_all(store)

    eventually(is_retained, 30)


@pytest.fixture
def with_spares(start):
    """Starts engines with windows. The end of START is stored under spare keys."""
    start = partial(start, cache={"windows": [3 * BLOCK, None]}, engine={"step_tokens": 64})
    engine = start()
    with mock.patch.object(engine.planner._operations, "free_slots", lambda _: range(0)):
        engine.run(until=engine.add(PROMPT).is_finished)
    engine.run()
    assert (start().generate(START), start().generate(START)) == (0, 10 * BLOCK)
    return start


@pytest.mark.parametrize("giver", ["request", "server"])
def test_retention_reaches_spare_keys(with_spares, store, giver):
    with_spares(retain_s=600).generate([1] * (BLOCK + 1))
    block_bytes = store.stats().retained_bytes // 2
    if giver == "server":
        with_spares(retain_s=600).generate(START)
    else:
        with_spares().generate(START, arguments={"kvpact_retain_s": 600})
    assert store.stats().retained_bytes == (2 + 2 * 10 + 3) * block_bytes


def test_copies_are_made_although_the_requests_own_offloads_are_shed(cluster, start, store):
    nodes = [store, cluster.node()]
    engine = start(pool_size=8 * 3072)
    engine.generate(PROMPT)
    with mock.patch.object(engine.planner._operations, "sheds_offloads", lambda: True):
        engine.generate(PROMPT, arguments={"kvpact_copies": 2})
    assert sum(node.stats().blocks for node in nodes) == 2 * 20
    assert start().generate(PROMPT) == PREFIX and not any(engine.planner._operations._taken)


def test_copies_are_made_although_the_requests_own_offloads_fail(cluster, start, store):
    nodes = [store, cluster.node()]
    start().generate(PROMPT)
    engine = start()
    with mock.patch.object(
        WorkerTransfers, "_offload", lambda it, call, *_: it.decline(call.op_id)
    ):
        engine.generate(PROMPT, arguments={"kvpact_copies": 2})
    assert sum(node.stats().blocks for node in nodes) == 2 * 20


def test_copies_are_made_once_the_blocks_node_is_back(cluster, start, store):
    nodes = [store, cluster.node()]
    start().generate(START)
    engine, owner = start(deadline_margin_s=2), max(nodes, key=lambda node: node.stats().blocks)
    owner.pause()
    engine.generate(START, arguments={"kvpact_copies": 2})
    owner.resume()
    eventually(lambda: engine.step() or min(node.stats().blocks for node in nodes) >= 10, 30)


def test_on_valkey_an_answer_says_that_there_is_no_second_copy(start):
    with mock.patch("kvpact.adapters.vllm.planner.ValkeyStore", object):
        engine = start()
    with mock.patch.object(engine.planner._operations, "amend") as read_back:
        engine.run(until=engine.add(PROMPT, arguments={"kvpact_copies": 2}).is_finished)
        assert "second copy" in engine.answers["r0"]["kvpact_error"]
        engine.run()
    assert not read_back.called


def test_a_servers_own_copies_reach_what_another_has_stored(cluster, start, store):
    nodes = [store, cluster.node()]
    start().generate(PROMPT), start(copies=2).generate(PROMPT)
    assert sum(node.stats().blocks for node in nodes) == 2 * 20
