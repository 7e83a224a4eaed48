"""Prefill on one engine and decode on another, with the fields that vLLM's proxies send."""

import time
from functools import partial
from unittest import mock

import pytest
from cluster import eventually
from engines.floods import Flood
from engines.test_vllm_beside_others import ORDERS
from engines.vllm_rig import BLOCK, FOR_DECODER, FOR_PREFILLER, SAMPLED, Engine
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

from kvpact import Kind

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
OTHER = PROMPT[::-1]
SMALL_POOL = 8 * 3072  # so that a prefill ends long before its blocks are stored


@pytest.fixture
def start(cluster, store):
    """A test that waited `prefill_wait_s` out would fail."""
    return partial(Engine, cluster, prefill_wait_s=600)


def prefill(engine, prompt, **arguments):
    """The `kv_transfer_params` of its answer. The engine then stands still."""
    request = engine.add(prompt, arguments=arguments | {"kv_transfer_params": FOR_PREFILLER})
    engine.run(until=lambda: request.request_id in engine.answers)
    return engine.answers[request.request_id]


@pytest.mark.parametrize(
    ("overlap", "cache"), [(False, {}), (True, {}), (True, {"windows": [3 * BLOCK, None]})]
)
def test_a_decoder_waits_for_the_blocks_and_runs_other_requests_meanwhile(start, overlap, cache):
    start = partial(start, overlap=overlap, cache=cache)
    prefiller, decoder = start(role="kv_producer", pool_size=SMALL_POOL), start(role="kv_consumer")
    params = prefill(prefiller, PROMPT, kvpact_tenant="acme")
    request = decoder.add(PROMPT, arguments={"kv_transfer_params": params, "kvpact_tenant": "acme"})
    decoder.run(until=decoder.add(OTHER, new_tokens=50).is_finished)
    assert not request.num_computed_tokens
    prefiller.run()
    decoder.run()
    assert decoder.reused[request.request_id] == PREFIX
    assert (decoder.counts["prefill_hit"], decoder.counts["prefill_missed"]) == (1, 0)
    assert prefiller.scheduler.kv_cache_manager.usage == 0


def test_the_decoder_may_be_asked_first_or_with_the_first_token_too(start):
    prefiller, decoder = start(), start()
    early = decoder.add(PROMPT, arguments={"kv_transfer_params": FOR_DECODER})
    decoder.run(until=lambda: decoder.operations[Kind.MATCH])
    prefill(prefiller, PROMPT)
    params = prefill(prefiller, OTHER[: PREFIX - 1])
    longer = decoder.add([*OTHER[: PREFIX - 1], SAMPLED], arguments={"kv_transfer_params": params})
    prefiller.run()
    decoder.run()
    assert [decoder.reused[each.request_id] for each in (early, longer)] == [PREFIX, PREFIX - BLOCK]
    assert decoder.counts["prefill_hit"] == 2


def test_a_request_that_ends_during_its_wait_holds_up_no_other_answer(start, store):
    engine = start()
    engine.generate(PROMPT, arguments={"kvpact_expire_s": 0})
    before = store.stats().published
    waiting = engine.add(PROMPT, arguments={"kv_transfer_params": FOR_DECODER})
    engine.run(until=waiting.is_finished)
    engine.add(OTHER, new_tokens=2 * BLOCK)
    engine.run(until=lambda: store.stats().published == before + 20 + 22)


def test_a_wait_ends_with_its_request(start):
    engine = start()
    request = engine.add(PROMPT, arguments={"kv_transfer_params": FOR_DECODER})
    engine.run(until=lambda: engine.operations[Kind.MATCH])
    engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
    engine.run()  # which steps for as long as the connector has work
    engine.run(until=lambda: engine.planner._operations.collect() or not engine.planner._operations)


def test_a_request_that_has_run_during_its_wait_still_stores_its_blocks(start, store):
    engine = start()
    engine.generate(PROMPT, arguments={"kvpact_expire_s": 0})  # so that only vLLM has it
    engine.generate(PROMPT, new_tokens=BLOCK, arguments={"kv_transfer_params": FOR_DECODER})
    assert start().generate([*PROMPT, *[SAMPLED] * BLOCK]) == PREFIX + BLOCK


def test_no_decoder_waits_for_blocks_that_expire_at_once(start):
    assert not prefill(start(), PROMPT, kvpact_expire_s=0)["kvpact_blocks"]


def test_a_full_prefiller_reuses_no_block_that_is_yet_to_be_stored(start):
    small = {"blocks": 45, "engine": {"max_tokens": 22 * BLOCK}}
    prefiller, decoder = start(role="kv_producer", pool_size=SMALL_POOL, **small), start(**small)
    prompts = [[first, *PROMPT] for first in range(8)]
    arguments = {"kv_transfer_params": FOR_PREFILLER}
    requests = [prefiller.add(prompt, arguments=arguments) for prompt in prompts]
    prefiller.run()
    assert prefiller.counts == {"offloaded": 8 * 20}
    for request, prompt in zip(requests, prompts, strict=True):
        decoder.add(prompt, arguments={"kv_transfer_params": prefiller.answers[request.request_id]})
    decoder.run()
    assert decoder.counts["prefill_hit"] == 8


@pytest.mark.cores(2)
def test_the_blocks_outlast_a_flood_for_as_long_as_the_request_waits_in_its_decoder(cluster, start):
    prefiller, decoder = start(prefill_retain_s=3), start(prefill_retain_s=3)
    flood = Flood(cluster)
    prefiller.generate(OTHER), decoder.generate([1, 2, 3])
    params = prefill(prefiller, PROMPT)
    prefiller.run()
    request = decoder.add(PROMPT, arguments={"kv_transfer_params": params})
    with decoder.requests_held():
        until_s = time.monotonic() + 4
        decoder.run(until=lambda: time.monotonic() > until_s)
        flood.turn_store_over(5, meanwhile=decoder.step)
    decoder.run()
    assert (decoder.reused[request.request_id], decoder.generate(OTHER)) == (PREFIX, 0)


def test_a_decoder_does_not_wait_for_blocks_that_cannot_come(start):
    decoder = start()
    for number, prefiller in enumerate(
        (start(weights="second"), start(generation="second"), start(role="kv_consumer"))
    ):
        params = prefill(prefiller, prompt := [number, *PROMPT])
        assert params["do_remote_prefill"]  # a proxy drops a prefiller that answers without any
        assert decoder.generate(prompt, arguments={"kv_transfer_params": params}) == 0
    assert (decoder.counts["prefill_hit"], decoder.counts["prefill_missed"]) == (0, 3)


def test_after_its_wait_a_decoder_keeps_what_has_come(start):
    decoder = start(prefill_wait_s=0.5)
    start().generate(PROMPT[: 5 * BLOCK + 1])
    began_s = time.monotonic()
    assert decoder.generate(PROMPT, arguments={"kv_transfer_params": FOR_DECODER}) == 5 * BLOCK
    assert time.monotonic() - began_s > 0.45
    assert (decoder.counts["prefill_hit"], decoder.counts["prefill_missed"]) == (0, 1)


@pytest.mark.parametrize("ending", ["abort", "dead store", "new weights"])
def test_a_prefiller_gets_its_blocks_back_whatever_happens(start, store, ending):
    engine = start(role="kv_producer", pool_size=SMALL_POOL)
    request = engine.add(PROMPT, new_tokens=2, arguments={"kv_transfer_params": FOR_PREFILLER})
    with engine.replies_held():
        engine.run(until=lambda: request.num_output_tokens)
        if ending == "abort":
            engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
        engine.run(until=request.is_finished)
        assert (engine.scheduler.kv_cache_manager.usage > 0) == (ending != "abort")
        if ending == "dead store":
            store.kill()
        if ending == "new weights":
            engine.load_weights("second")
    assert engine.generate(OTHER) == 0
    assert engine.scheduler.kv_cache_manager.usage == 0


def test_beside_another_connector_the_transfer_is_left_to_that(start):
    engine = start(wrap=ORDERS["first"])
    with mock.patch(
        "engines.test_vllm_beside_others.Elsewhere.request_finished_all_groups",
        return_value=(False, dict(FOR_DECODER)),
    ):
        assert "kvpact_blocks" not in prefill(engine, PROMPT)
    assert engine.generate(OTHER, arguments={"kv_transfer_params": FOR_DECODER}) == 0


def test_a_request_that_came_in_a_pause_has_its_blocks_retained_while_it_queues(start, store):
    start().generate(PROMPT)
    decoder = start()
    decoder.generate([1, 2, 3])
    decoder.scheduler.set_pause_state(PauseState.PAUSED_ALL)
    request = decoder.add(PROMPT, arguments={"kv_transfer_params": FOR_DECODER})
    decoder.scheduler.set_pause_state(PauseState.UNPAUSED)
    with mock.patch.object(decoder.scheduler, "max_num_scheduled_tokens", 0):
        eventually(lambda: decoder.step() or store.stats().retained_bytes)
    assert not request.num_computed_tokens
