"""Reloads that meet a pause, an update, a filler, a full cache or a broken line."""

import signal
import time
from functools import partial
from unittest import mock

import pytest
import zmq
from cluster import eventually
from engines.vllm_rig import BLOCK, OLD_VLLM
from vllm import SamplingParams
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

from kvpact import Kind
from kvpact.adapters.vllm import operations
from kvpact.adapters.vllm.line import SchedulerEnd, WorkerEnd
from kvpact.adapters.vllm.messages import Generation, Match, Outcome, WorkerGreeting
from kvpact.client.calls import OpenCalls
from kvpact.protocol import codes

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
OTHER = PROMPT[::-1]
WINDOWS = {"windows": [3 * BLOCK, None]}
SLICE_BYTES = 3072


def is_reloading(request):
    return request.status == RequestStatus.WAITING_FOR_REMOTE_KVS


def pause_during_a_reload(engine, state=PauseState.PAUSED_ALL):
    request = engine.add(PROMPT)
    engine.run_until_matched(request)
    engine.run(until=lambda: is_reloading(request))
    engine.scheduler.set_pause_state(state)
    engine.run()
    # Later releases let such a request run to its end, if they wait for those that are running.
    assert request.is_finished() == (state is PauseState.PAUSED_NEW and not OLD_VLLM)
    return request


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("state", [PauseState.PAUSED_NEW, PauseState.PAUSED_ALL])
def test_a_pause_can_clear_the_cache_although_a_reload_has_come(start, state, overlap):
    start().generate(PROMPT)
    engine = start(overlap=overlap)
    request = pause_during_a_reload(engine, state)
    engine.core()._reset_caches()
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    engine.run()
    assert request.num_output_tokens == 1 and engine.scheduler.kv_cache_manager.usage == 0
    assert engine.scheduler._inflight_prefill_reserved_blocks() == 0


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("cache", [{}, WINDOWS], ids=["full", "windows"])
@pytest.mark.parametrize("update", ["weights", "generation"])
def test_a_reload_that_has_come_is_not_used_after_an_update(start, update, cache, overlap):
    start(cache=cache).generate(PROMPT)
    engine = start(cache=cache, overlap=overlap, follow_weight_version=True)
    request = pause_during_a_reload(engine)
    if update == "weights":
        engine.weights = "second"
        engine.core().collective_rpc("reload_weights")
    else:
        engine.name_weights("second")
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    engine.run()
    assert engine.reused[request.request_id] == 0


def test_a_reload_that_an_update_cuts_short_does_not_keep_its_local_hit(start):
    engine = start()
    engine.generate(PROMPT[: 5 * BLOCK + 1])
    start().generate(PROMPT)
    request = engine.add(PROMPT)
    engine.run_until_matched(request)
    with engine.replies_held():
        engine.run(until=lambda: is_reloading(request))
        engine.weights = "second"
        engine.core().collective_rpc("reload_weights")
    engine.run()
    assert engine.reused[request.request_id] == 0


def test_a_reload_that_is_abandoned_in_the_step_that_orders_it_never_runs(start):
    start().generate(PROMPT)
    engine = start()
    request = engine.add(PROMPT)
    engine.run_until_matched(request)
    admit = engine.planner.admit

    def admit_then_doubt(*arguments):
        admit(*arguments)
        engine.connector.doubt_weights()  # as when the next request's match brings a `Doubt`

    with mock.patch.object(engine.planner, "admit", admit_then_doubt):
        engine.step()
    assert engine.operations[Kind.RELOAD] == 1
    eventually(lambda: engine.planner._operations.collect() or not engine.planner._operations)
    assert not any(layer.any() for rank in engine.ranks for *_, layer in rank.layers)
    engine.run()
    assert request.num_output_tokens == 1


@pytest.mark.parametrize("overlap", [False, True])
def test_a_request_that_reads_no_cache_waits_for_the_clearing_too(start, overlap):
    engine = start(overlap=overlap)
    engine.generate(PROMPT)
    engine.weights = "second"
    engine.core().collective_rpc("reload_weights")
    scoring = SamplingParams(max_tokens=1000, prompt_logprobs=1, ignore_eos=True)
    first = engine.add(OTHER, sampling=scoring)
    engine.run(until=lambda: first.num_output_tokens)
    later = engine.add(PROMPT)
    engine.run(until=later.is_finished)
    assert engine.reused[later.request_id] == 0 and not engine.planner._weights.mixed


def test_requests_that_come_during_a_pause_do_not_prolong_it(start):
    start().generate(PROMPT)
    engine = start()
    engine.generate([1, 2, 3])
    engine.scheduler.set_pause_state(PauseState.PAUSED_NEW)
    request = engine.add(PROMPT)
    assert not engine.scheduler.has_requests()
    engine.scheduler.set_pause_state(PauseState.UNPAUSED)
    engine.run()
    assert engine.reused[request.request_id] == PREFIX


@pytest.mark.parametrize("overlap", [False, True])
def test_a_block_whose_key_a_filler_has_taken_is_stored_once_it_is_recomputed(
    start, erase, overlap
):
    start = partial(start, cache=WINDOWS, overlap=overlap, engine={"step_tokens": 4 * BLOCK})
    writer = start(tenant="acme")
    writer.generate(PROMPT)
    erase("acme")  # so its local hit, with only the last window, goes to the store
    writer.counts.clear()
    writer.generate(PROMPT)
    assert writer.counts == {"offloaded": 23, "dropped": 17}
    shared = PROMPT[: 10 * BLOCK + 1]
    first, second = start(tenant="acme"), start(tenant="acme")
    assert (first.generate(shared), first.counts["offloaded"]) == (0, 3)
    assert second.generate(shared) == 10 * BLOCK


def test_a_failed_reload_that_does_not_fit_lets_those_behind_it_go_on(start, store):
    start = partial(start, cache=WINDOWS, engine={"max_tokens": 24 * BLOCK, "step_tokens": 64})
    writer, engine = start(), start(blocks=20)
    prompts = [PROMPT[:PREFIX] + [end] * (3 * BLOCK + 1) for end in (1, 2)]
    engine.generate(PROMPT)
    for prompt in prompts:
        writer.generate(prompt)
    requests = [engine.add(prompt) for prompt in prompts]
    for request in requests:
        engine.run_until_matched(request)
    store.pause()
    engine.run(until=lambda: all(map(is_reloading, requests)))
    engine.evict_local_blocks()  # so that each needs room for all of its prompt
    store.kill()
    engine.run()
    assert all(request.num_output_tokens == 1 for request in requests)


def test_the_deadlines_of_reloads_that_wait_for_the_pool_do_not_add_up(start):
    writer, engine = start(), start(pool_size=8 * SLICE_BYTES)
    for salt in "abc":
        writer.generate(PROMPT, cache_salt=salt)
    requests = [engine.add(PROMPT, cache_salt=salt) for salt in "abc"]
    for request in requests:
        engine.run_until_matched(request)
    engine.planner._pace.for_reload = lambda _: 2.0
    with engine.replies_held():
        engine.run(until=lambda: all(map(is_reloading, requests)))
        due = [
            job.due_at
            for job in engine.ranks[0].connector._worker._transfers.reloads._jobs.values()
        ]
        assert len(due) == 3 and max(due) <= time.monotonic() + 2.0
        engine.run(until=lambda: engine.counts["late"] == 60)


@pytest.mark.parametrize(("code", "outcome"), [(codes.OVERLOADED, "late"), (codes.ABSENT, "lost")])
def test_a_reload_that_a_node_sheds_is_late_and_not_lost(start, code, outcome):
    start().generate(PROMPT)
    engine, decide = start(), OpenCalls._decide

    def fail_reloads(calls, handle, verdict, *more):
        is_reload = calls.undecided[handle].kind is Kind.RELOAD
        decide(calls, handle, codes.whole(code) if is_reload else verdict, *more)

    with mock.patch.object(OpenCalls, "_decide", fail_reloads):
        assert engine.generate(PROMPT) == 0
    assert {name: engine.counts[name] for name in ("late", "lost") if engine.counts[name]} == {
        outcome: 20
    }


def test_the_first_request_after_a_long_freeze_uses_the_store(start, monkeypatch):
    monkeypatch.setattr(operations, "STALL_S", 0.5)
    start(ranks=1).generate(PROMPT)
    engine = start(ranks=1)
    engine.generate([1, 2, 3])
    engine.signal_executors(signal.SIGSTOP, [0])
    try:
        engine.generate(OTHER)
    finally:
        engine.signal_executors(signal.SIGCONT, [0])
    assert engine.planner._operations.stalled
    assert engine.planner._operations._line._links[0].socket.poll(30_000)
    time.sleep(10)  # the promised recovery time
    assert engine.generate(PROMPT) == PREFIX


def frames_lost(engine):
    """As when a connection is reset: what the first worker sends meanwhile is gone."""
    return mock.patch.object(engine.ranks[0].connector._worker._transfers._line.socket, "send")


def test_a_request_does_not_wait_for_a_cut_line_and_caching_resumes_after_it(start):
    start().generate(PROMPT)
    engine = start()
    request = engine.add(PROMPT)
    engine.run_until_matched(request)
    with frames_lost(engine), mock.patch.object(engine.planner._pace, "for_reload", lambda _: 0.5):
        engine.run(until=request.is_finished)
    assert (engine.reused[request.request_id], engine.counts["late"]) == (0, 20)
    engine.run()
    assert not engine.planner._operations
    engine.generate(OTHER)
    assert start().generate(OTHER) == PREFIX


def test_the_line_brings_each_message_once_and_in_order_through_resets():
    worker, scheduler = WorkerEnd("127.0.0.1"), SchedulerEnd()
    scheduler.connect(WorkerGreeting(worker.address, worker.key, 1, 1, 1))
    socket = scheduler._links[0].socket
    matched, answered = [], []

    def exchange():
        for match in worker.receive():
            matched.append(match.op_id)
            worker.send(Outcome(match.op_id))
        socket.poll(1)
        answered.extend(outcome.op_id for outcome in scheduler.receive())
        return len(answered) >= 200

    for op_id in range(200):
        scheduler.send(Match(op_id, Generation(0, "g"), [b"hash"], None, None))
        if op_id % 20 == 10:
            socket.disconnect(worker.address)  # which drops what is queued
            socket.connect(worker.address)
        exchange()
    eventually(exchange, 30)
    assert matched == answered == list(range(200))
    worker.close(), scheduler.close()


def test_the_line_runs_no_code_that_it_is_sent(tmp_path):
    class Trap:
        def __reduce__(self):
            return (tmp_path / "ran").touch, ()

    worker, scheduler = WorkerEnd("127.0.0.1"), SchedulerEnd()
    scheduler.connect(WorkerGreeting(worker.address, worker.key, 1, 1, 1))
    socket = scheduler._links[0].socket
    socket.send_pyobj(Trap())
    assert worker.socket.poll(10_000, zmq.POLLIN)
    with pytest.raises(ValueError, match="Expected"):
        list(worker.receive())
    assert not (tmp_path / "ran").exists()
    worker.close(), scheduler.close()
