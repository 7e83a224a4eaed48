"""What a request waits for: steps, the pool and a slow store. And what becomes of a long prompt."""

import math
import random
import signal
import time
from collections import Counter
from functools import partial
from unittest import mock

import pytest
import zmq
from cluster import eventually
from engines.vllm_rig import BLOCK, SAMPLED, Engine
from vllm.lora.request import LoRARequest
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.engine.core import EngineCoreProc

from kvpact import Kind
from kvpact.adapters.deadlines import DEFAULT_MARGIN_S, MAX_RECOMPUTE_S
from kvpact.adapters.vllm.line import SchedulerEnd, WorkerEnd
from kvpact.adapters.vllm.messages import DROPPED, Generation, Match, WorkerGreeting
from kvpact.adapters.vllm.pace import Pace
from kvpact.adapters.vllm.resting import Resting

PREFIX = 32 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 1))
OTHER = PROMPT[::-1]
SLICE_BYTES = 3072


@pytest.fixture
def start(cluster, store):
    return partial(Engine, cluster, pool_size=8 * SLICE_BYTES)


class SlowEngine(Engine):
    """Each step outlasts any transfer, so only the number of steps counts."""

    steps = 0

    def execute(self, scheduled):
        self.steps += 1
        self.planner._pace.note_report = lambda _: None
        result = super().execute(scheduled)
        for rank in self.ranks:
            reloads = rank.connector._worker._transfers.reloads
            eventually(lambda reloads=reloads: not reloads._jobs)
        time.sleep(0.25)  # for the ranks' outcomes to cross the line
        return result

    def steps_to_first_token(self, prompt):
        request, before = self.add(prompt), self.steps
        eventually(lambda: self.planner._operations.collect() or self.is_matched(request))
        self.run(until=lambda: self.reused.get(request.request_id) is not None)
        self.run(until=lambda: request.num_computed_tokens >= len(prompt))
        return self.steps - before, self.reused[request.request_id]


@pytest.mark.parametrize(("overlap", "after_a_hit"), [(False, 2), (True, 3)])
def test_neither_a_ready_match_nor_the_pool_costs_steps(cluster, start, overlap, after_a_hit):
    start().generate(PROMPT)
    engine = SlowEngine(cluster, overlap=overlap, pool_size=8 * SLICE_BYTES)
    engine.generate([1, 2, 3])  # the weights' fingerprint
    assert engine.steps_to_first_token(PROMPT) == (after_a_hit, PREFIX)
    assert engine.steps_to_first_token(OTHER) == (3, 0)  # as without the connector


def test_a_step_does_not_wait_for_a_match(start, store):
    engine = start(deadline_margin_s=30)
    running = engine.add(range(10), new_tokens=2000)
    engine.run(until=lambda: running.num_output_tokens)
    scheduled = engine.scheduler.schedule()
    time.sleep(2)  # a long step, so that waiting for any share of it would show
    engine.scheduler.update_from_output(*engine.execute(scheduled))
    store.pause()
    request, began = engine.add(PROMPT), time.monotonic()
    scheduled = engine.scheduler.schedule()
    assert time.monotonic() - began < 0.1
    assert set(scheduled.num_scheduled_tokens) == {running.request_id}
    assert not engine.is_matched(request)


def test_a_match_starts_when_its_request_arrives(start):
    start().generate(PROMPT)
    engine = start()
    engine.generate([1, 2, 3])
    request = engine.add(PROMPT)
    eventually(lambda: engine.planner._operations.collect() or engine.is_matched(request))
    assert engine.planner._chains.get(request.request_id).hits == 32


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("cache", [{}, {"windows": [3 * BLOCK, None]}], ids=["full", "windows"])
def test_a_long_prompt_with_a_short_answer_is_stored_whole(start, overlap, cache):
    engine = start(overlap=overlap, cache=cache)
    operations = engine.planner._operations
    with mock.patch.object(operations, "offload", wraps=operations.offload) as offload:
        engine.generate(PROMPT)
    fillers = sum(call.args[2].count(DROPPED) for call in offload.call_args_list)
    assert fillers <= (32 - 3 if cache else 0)  # only blocks that have left the window
    real = 32 * len(cache.get("windows", "a")) - fillers
    assert engine.counts == +Counter(offloaded=real, dropped=fillers)
    assert start(cache=cache).generate(PROMPT) == PREFIX


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("blocks", [200, 24], ids=["roomy", "full"])
def test_an_answer_is_stored_whole_and_gathered_only_while_vllm_has_room(start, overlap, blocks):
    start = partial(start, pool_size="1MiB", blocks=blocks, engine={"max_tokens": 23 * BLOCK})
    engine, prompt = start(overlap=overlap), PROMPT[: 10 * BLOCK + 1]
    request = engine.add(prompt, new_tokens=12 * BLOCK + 5)
    with engine.requests_held():
        engine.run(until=lambda: engine.is_matched(request))
    engine.run(until=lambda: request.num_output_tokens == 12 * BLOCK + 3)
    assert engine.planner._chains.get(request.request_id).offloaded == (22 if blocks == 24 else 18)
    engine.run()
    assert engine.counts == {"offloaded": 22}
    assert start().generate([*prompt, *[SAMPLED] * (12 * BLOCK)]) == 22 * BLOCK


def test_a_decoding_request_is_looked_at_about_once_a_block(start):
    engine = start(pool_size="1MiB")
    request = engine.add(PROMPT[: BLOCK + 1], new_tokens=10 * BLOCK)
    engine.run(until=lambda: engine.counts["offloaded"] or engine.is_matched(request))
    offloads = engine.planner._offloads
    with mock.patch.object(offloads, "plan_running", wraps=offloads.plan_running) as looked_at:
        engine.run()
    assert looked_at.call_count <= 13 and engine.counts == {"offloaded": 11}


@pytest.mark.parametrize("seed", range(20))
def test_a_resting_request_is_woken_before_it_can_have_computed_its_tokens(seed):
    rng = random.Random(seed)
    tokens_a_step, tokens = rng.randint(1, 5), rng.randint(-2, 64)
    resting, scheduled = Resting(tokens_a_step), {"other": 1, "rests": 1}
    assert resting.begin_step(scheduled) == ["other", "rests"]
    resting.rest("rests", tokens)
    steps = 1
    while resting.begin_step(scheduled) == ["other"]:
        steps += 1
    assert steps == max(math.ceil(tokens / tokens_a_step), 1)


@pytest.mark.parametrize("loss", ["reused", "reset", "other weights"])
def test_a_tail_that_leaves_the_cache_is_dropped_and_counted(start, loss):
    start = partial(start, blocks=34, engine={"max_tokens": 33 * BLOCK})
    engine = start()
    request = engine.add(PROMPT)
    with engine.requests_held():
        engine.run(until=lambda: engine.is_matched(request))
    with engine.replies_held():  # so that no slot comes free
        engine.run(until=request.is_finished)
        engine.step()
        assert engine.scheduler.kv_cache_manager.usage == 0  # no block is held back for the store
        if loss == "reused":
            changing = LoRARequest("stays out of the store", 1, "/adapter")
            other = engine.add(OTHER, lora_request=changing)
            engine.run(until=other.is_finished)
        elif loss == "reset":
            assert engine.scheduler.reset_prefix_cache()
        else:
            engine.load_weights("second")
    engine.run()
    assert engine.counts == {"offloaded": 6, "dropped": 26}
    assert start().generate(PROMPT) == 6 * BLOCK


def test_the_tails_that_wait_for_a_slow_store_are_bounded_by_vllms_cache(start):
    engine = start(
        cache={"windows": [3 * BLOCK, None]}, blocks=70, engine={"max_tokens": 33 * BLOCK}
    )
    first = engine.add(PROMPT)
    engine.run(until=first.is_finished)
    with mock.patch.object(engine.planner._operations, "free_slots", lambda _: range(0)):
        waiting = []
        for number in range(1, 25):
            engine.run(until=engine.add([number, *PROMPT[1:]]).is_finished)
            waiting.append(len(engine.planner._offloads._tails))
        assert 0 < max(waiting[12:]) <= max(waiting[:12]) < 12
    engine.run()


def test_a_pause_does_not_wait_for_all_that_is_left_to_offload(start):
    engine = start()
    engine.generate([1, 2, 3])
    with mock.patch.object(engine.planner._operations, "free_slots", lambda _: range(0)):
        engine.run(until=engine.add(PROMPT).is_finished)
        assert engine.planner.has_work()
        engine.scheduler.set_pause_state(PauseState.PAUSED_NEW)
        began = time.monotonic()
        engine.run(until=lambda: not engine.planner.has_work() or time.monotonic() > began + 10)
        assert not engine.planner.has_work()
    engine.step()
    assert (engine.counts + engine.planner.counts)["dropped"] == 32


def test_a_pause_that_waits_for_a_long_request_still_offloads_its_last_blocks(start):
    engine = start()
    request = engine.add(PROMPT, new_tokens=3 * BLOCK)
    engine.run(until=lambda: request.num_output_tokens)
    engine.scheduler.set_pause_state(PauseState.PAUSED_NEW)
    engine.step()
    time.sleep(2.1)
    engine.run()
    engine.step()
    assert request.is_finished() and not (engine.counts + engine.planner.counts)["dropped"]


def test_running_requests_can_be_reset_under_asynchronous_scheduling(start):
    engine = start(overlap=True)
    request = engine.add(PROMPT, new_tokens=100)
    engine.run(until=lambda: request.num_output_tokens > 2)
    assert engine.core(EngineCoreProc).reset_prefix_cache(reset_running_requests=True)
    engine.run()
    assert request.num_preemptions == 1 and request.num_output_tokens == 100


def test_a_deadline_follows_the_best_speed_that_the_engine_has_shown(monkeypatch):
    clock = iter([0.0, 0.5, 1.0, 1.1])
    monkeypatch.setattr("kvpact.adapters.vllm.pace.time.monotonic", clock.__next__)
    pace = Pace(margin_s=0.05)
    assert pace.for_reload(16) == 0.05 + MAX_RECOMPUTE_S
    for step, tokens in enumerate((8192, 4)):
        pace.note_plan(step, tokens)
        pace.note_report(step)
    monkeypatch.undo()
    assert (pace.for_match(16384), pace.for_reload(16384)) == pytest.approx((0.3, 1.05))


@pytest.mark.parametrize(("tokens", "reload_s"), [(8192, 100), (4, MAX_RECOMPUTE_S)])
def test_a_long_reload_has_as_long_as_a_prefill_has_shown_it_to_need(monkeypatch, tokens, reload_s):
    pace = Pace(margin_s=0.05)
    with monkeypatch.context() as patch:
        patch.setattr("kvpact.adapters.vllm.pace.time", mock.Mock(monotonic=iter([0, 1]).__next__))
        pace.note_plan(1, tokens)
        pace.note_report(1)
    assert pace.for_reload(819_200) == 0.05 + reload_s
    assert pace.for_match(819_200) == 0.05 + MAX_RECOMPUTE_S / 4


def test_tokens_deep_in_a_prompt_count_with_the_speed_that_they_have_shown(monkeypatch):
    pace, clock = Pace(margin_s=1), iter([0, 1, 0, 2, 0, 3, 0, 5])
    with monkeypatch.context() as patch:
        patch.setattr("kvpact.adapters.vllm.pace.time", mock.Mock(monotonic=clock.__next__))
        for step, depth in enumerate((0, 2048, 3072, 4096)):
            pace.note_plan(step, 1024, depth)
            pace.note_report(step)
    assert [pace.for_reload(1024 * kilo) - 1 for kilo in (1, 2, 4, 10)] == [1, 2, 6, 36]


def test_only_a_prefill_tells_the_speed_at_its_depth(start):
    engine = start(engine={"step_tokens": 512})
    engine.generate([1] * 1000, new_tokens=50)
    assert not engine.planner._pace._by_depth
    engine.generate([2] * 1600, arguments={"kvpact_tenant": ""})  # which uses no store
    assert [*engine.planner._pace._by_depth] == [1024]


@pytest.mark.parametrize("paused_before", [Kind.MATCH, Kind.RELOAD])
def test_a_paused_store_is_given_up_at_the_deadline(start, store, paused_before):
    start().generate(PROMPT)
    engine = start()
    engine.generate([1, 2, 3])
    pace = engine.planner._pace
    pace.seconds_per_token = 1e-6
    if paused_before is Kind.MATCH:
        pace._margin_s = 0.05
        store.pause()
    request = engine.add(PROMPT)
    if paused_before is Kind.RELOAD:
        engine.run_until_matched(request)
        pace._margin_s = 0.05
        store.pause()
    engine.run(until=request.is_finished)
    assert engine.reused[request.request_id] == 0
    assert engine.counts["late"] == (32 if paused_before is Kind.RELOAD else 0)
    for rank in engine.ranks:
        eventually(
            lambda rank=rank: rank.executor.stats().reasons.keys() & {"deadline", "cancelled"}
        )


@pytest.mark.parametrize("before", [Kind.MATCH, Kind.RELOAD])
@pytest.mark.parametrize("fault", ["paused node", "killed node", "frozen executor"])
def test_with_the_default_deadline_a_fault_costs_only_hits(start, store, fault, before):
    """Nothing is patched: the deadline comes from the steps that the engine has timed. A busy
    machine may cut any reload short, so no count of hits is demanded while the fault lasts."""
    start().generate(PROMPT)
    engine = start(deadline_margin_s=None, machines=2 if fault == "frozen executor" else 1)
    assert engine.connector._settings.deadline_margin_s == DEFAULT_MARGIN_S

    def reloads_some():
        engine.evict_local_blocks()
        return engine.generate(PROMPT) > 0

    begin, end = {
        "paused node": (store.pause, store.resume),
        "killed node": (store.kill, store.start),
        "frozen executor": [
            partial(engine.signal_executors, number, [1])
            for number in (signal.SIGSTOP, signal.SIGCONT)
        ],
    }[fault]
    engine.generate(OTHER)
    eventually(reloads_some)
    assert engine.planner._pace.for_reload(PREFIX) < MAX_RECOMPUTE_S
    engine.evict_local_blocks()
    if before is Kind.MATCH:
        begin()
    request = engine.add(PROMPT)
    if before is Kind.RELOAD:
        engine.run_until_matched(request)
        begin()
    try:
        engine.run(until=request.is_finished)
        assert (request.num_output_tokens, engine.reused[request.request_id]) == (1, 0)
    finally:
        end()
    engine.run()
    assert engine.generate(PROMPT) == PREFIX  # the model checks that late replies spoiled nothing
    eventually(reloads_some, 30)


def test_a_late_reload_keeps_its_leading_blocks(start, store):
    start().generate(PROMPT)
    engine = start(deadline_margin_s=0.5)
    engine.generate([1, 2, 3])
    engine.planner._pace.seconds_per_token = 1e-6
    engine.before_piece(8, store.pause)
    reused = engine.generate(PROMPT) // BLOCK
    assert 0 < reused <= 8
    assert engine.counts == {"reloaded": reused, "late": 32 - reused}


def test_only_who_has_a_workers_key_can_speak_on_its_line():
    worker, scheduler, stranger = WorkerEnd("127.0.0.1"), SchedulerEnd(), SchedulerEnd()
    stranger.connect(WorkerGreeting(worker.address, zmq.curve_keypair()[0], 1, 1, 1))
    stranger.send("with another key")
    with zmq.Context.instance().socket(zmq.DEALER) as plain:
        plain.linger = 0
        plain.connect(worker.address)
        plain.send_pyobj("with no key")
        assert not worker.socket.poll(500)
        scheduler.connect(WorkerGreeting(worker.address, worker.key, 1, 1, 1))
        scheduler.send(match := Match(1, Generation(0, "g"), [b"from the scheduler"], None, None))
        assert worker.socket.poll(10_000)
        assert list(worker.receive()) == [match]
    for end in (worker, scheduler, stranger):
        end.close()
