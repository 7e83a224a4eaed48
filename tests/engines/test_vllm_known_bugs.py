"""Ways in which the connector is slower or more wasteful than it need be. Each counts steps, calls
or blocks, and no time."""

import sys
from unittest import mock

import pytest
from engines.test_vllm_reloads import is_reloading
from engines.test_vllm_waits import OTHER, PREFIX, PROMPT, SLICE_BYTES, SlowEngine
from engines.vllm_rig import BLOCK


def known(bug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=bug)


@known("K971")
def test_the_schedulers_work_to_order_a_reload_does_not_grow_with_its_length(start):
    cache = {"windows": [3 * BLOCK, None]}
    short, writer, engine = OTHER[: 8 * BLOCK + 1], start(cache=cache), start(cache=cache)
    order, calls = engine.planner._reloads.order, []

    def counted_order(*arguments):
        calls.append([])
        sys.setprofile(lambda *_: calls[-1].append(None))
        order(*arguments)
        sys.setprofile(None)

    with mock.patch.object(engine.planner._reloads, "order", counted_order):
        for prompt in (short, PROMPT):
            writer.generate(prompt)
            assert engine.generate(prompt) == len(prompt) - 1
    assert len(calls[1]) < 1.5 * len(calls[0])


@known("K973")
def test_a_chat_with_windows_stores_little_more_than_its_next_turn_reads(start, store):
    cache = {"windows": [2 * BLOCK] * 5 + [None]}
    start(cache=cache).generate(PROMPT)
    stored, reader = store.stats().blocks, start(cache=cache)
    assert reader.generate([*PROMPT, 1, 2, 3]) == PREFIX
    assert stored <= 2 * reader.counts["reloaded"]


@known("K975")
def test_a_hit_costs_one_step_at_most(cluster, start):
    start().generate(PROMPT)
    engine = SlowEngine(cluster, overlap=True)
    engine.generate([1, 2, 3])  # the weights' fingerprint
    steps, reused = engine.steps_to_first_token(PROMPT)
    assert reused == PREFIX and steps <= 1 + 1


@known("K975")
def test_a_miss_costs_no_step(start):
    engine = start()
    engine.generate([1, 2, 3])
    with engine.replies_held():  # a busy engine plans its step as soon as the request is in
        engine.add(PROMPT)
        assert engine.step()


@known("K970")
def test_a_short_reload_does_not_wait_for_a_long_one(start):
    short, writer, engine = OTHER[: 2 * BLOCK + 1], start(), start(pool_size=32 * SLICE_BYTES)
    writer.generate(PROMPT), writer.generate(short)
    requests = [engine.add(PROMPT), engine.add(short)]
    for request in requests:
        engine.run_until_matched(request)
    reloads = engine.ranks[0].connector._worker._transfers.reloads
    with engine.replies_held():
        engine.run(until=lambda: all(map(is_reloading, requests)))
        with mock.patch.object(reloads, "advance", wraps=reloads.advance) as advance:
            engine.run(until=lambda: advance.call_count > 1)
        jobs = [(job.end, job.submitted > 0) for job in list(reloads._jobs.values())]
        assert jobs == [(32, True), (2, True)]
