"""An expiry applies to the blocks that a request stores, and its answer tells of older ones."""

import itertools
import time
from unittest import mock

import numpy as np
import pytest
import torch
from engines.test_vllm_amendments import PREFIX, PROMPT, START, failing
from engines.test_vllm_beside_others import ORDERS
from engines.test_vllm_terms import during_visit, without_slots
from engines.vllm_rig import BLOCK, OLD_VLLM, SAMPLED
from vllm import PoolingParams, SamplingParams
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs, EngineCoreRequest, FinishReason
from vllm.v1.engine.output_processor import OutputProcessor, RequestOutputCollector
from vllm.v1.outputs import LogprobsLists

from kvpact import Kind
from kvpact.adapters.terms import OUTLASTED
from kvpact.adapters.vllm.answers import ENDS_UNKNOWN
from kvpact.adapters.vllm.outputs import outputs_of, replace_outputs
from kvpact.protocol import codes

AT_ONCE, SOON, LATE = ({"kvpact_expire_s": time_s} for time_s in (0, 600, 6000))


def error_of(engine, prompt, arguments=None, **options):
    request = engine.add(prompt, arguments=arguments, **options)
    engine.run()
    return (engine.answers[request.request_id] or {}).get("kvpact_error")


@pytest.mark.parametrize("giver", ["request", "server"])
def test_older_blocks_keep_their_time_and_new_ones_get_the_expiry(start, giver):
    start().generate(START)
    engine = start(expire_s=0) if giver == "server" else start()
    arguments = AT_ONCE if giver == "request" else None
    assert error_of(engine, PROMPT, arguments, new_tokens=3 * BLOCK) == OUTLASTED
    assert (engine.reused["r0"], engine.counts["outlasted"]) == (10 * BLOCK, 1)
    assert (engine.counts["offloaded"], engine.counts["dropped"]) == (13, 0)
    assert start().generate([*PROMPT, *[SAMPLED] * 3 * BLOCK]) == 10 * BLOCK


def test_only_a_shorter_expiry_is_outlasted(start):
    engine, reader = start(), start()
    assert [error_of(engine, PROMPT, each) for each in (SOON, SOON, LATE, None)] == [None] * 4
    assert not engine.counts["outlasted"]
    assert error_of(engine, PROMPT, {"kvpact_expire_s": 60}) == OUTLASTED
    assert error_of(engine, PROMPT, AT_ONCE) == OUTLASTED
    assert reader.generate(PROMPT) == PREFIX


@pytest.mark.parametrize(
    "server",
    [
        {"role": "kv_producer"},
        {"role": "kv_consumer"},
        {"overlap": True},
        {"wrap": ORDERS["second"]},
    ],
    ids=["producer", "consumer", "overlap", "beside another"],
)
def test_an_answer_of_one_token_tells_it_after_a_local_hit_too(start, server):
    start().generate(PROMPT)
    engine = start(**server)
    assert [error_of(engine, PROMPT, SOON) for _ in range(2)] == [OUTLASTED] * 2


def test_it_is_told_before_the_end_since_a_stop_string_may_cut_the_answer(start):
    start().generate(PROMPT)
    engine = start(expire_s=600)
    request = engine.add(PROMPT, new_tokens=50)
    engine.run(until=lambda: request.request_id in engine.answers)
    assert not request.is_finished()
    assert engine.answers[request.request_id]["kvpact_error"] == OUTLASTED


def test_blocks_behind_a_gap_count_and_their_offload_is_neither_repeated_nor_dropped(start):
    writer, engine = start(), start()
    offload = writer.planner._operations.offload

    def all_but_the_first(generation, keys, pages, *rest):
        offload(generation, keys[1:], pages[1:], *rest)

    with mock.patch.object(writer.planner._operations, "offload", all_but_the_first):
        writer.generate(START)
    assert error_of(engine, START, SOON) == OUTLASTED
    assert (engine.reused["r0"], engine.counts["offloaded"], engine.counts["dropped"]) == (0, 10, 0)
    assert engine.operations[Kind.OFFLOAD] == 1 and not engine.planner.has_work()
    assert start().generate(START) == 10 * BLOCK


def test_a_spare_key_that_outlasts_counts_too(start):
    windows = {"cache": {"windows": [3 * BLOCK, None]}, "engine": {"step_tokens": 64}}
    writer, engine = start(**windows), start(role="kv_consumer", **windows)
    with mock.patch.object(writer.planner._operations, "free_slots", lambda _: range(0)):
        writer.run(until=writer.add(PROMPT, arguments=SOON).is_finished)
    writer.run()
    assert error_of(engine, START, LATE) is None  # only fillers are there, which end sooner
    assert start(**windows).generate(START) == 0  # which stores the spare keys for good
    assert error_of(engine, START, LATE) == OUTLASTED


def test_an_answer_says_if_the_store_has_not_told_and_its_hits_are_still_used(start):
    start().generate(PROMPT)
    engine = start()
    with failing(Kind.LOOKUP, codes.NODE_UNHEALTHY):
        assert "has not said" in error_of(engine, PROMPT, SOON)
        assert error_of(engine, PROMPT[: BLOCK - 1], SOON) is None  # which has no block
    assert (engine.reused["r0"], engine.counts["outlasted"]) == (PREFIX, 0)


def test_blocks_that_outlast_are_retained_all_the_same(start, store):
    start().generate(PROMPT)
    assert error_of(start(), PROMPT, SOON | {"kvpact_retain_s": 60}) == OUTLASTED
    stats = store.stats()
    assert stats.blocks == 20 and stats.retained_bytes == stats.used_bytes


def test_a_wish_for_copies_of_blocks_that_outlast_is_not_repeated(cluster, start):
    cluster.node()
    start().generate(PROMPT)
    engine = start()
    assert error_of(engine, PROMPT, SOON | {"kvpact_copies": 2}) == OUTLASTED
    amendments = engine.planner.amendments
    assert not (amendments._new.amendments or amendments._failed.amendments)
    assert not engine.counts["dropped"]


def told(engine, request):
    return (engine.answers[request.request_id] or {}).get("kvpact_error")


@pytest.mark.parametrize("twin", ["in the same step", "ahead in the queue", "on another server"])
def test_a_twin_that_stores_the_prompt_after_the_match_is_told_of(start, twin):
    engine = start(engine={"step_tokens": 1024})
    other = start() if twin == "on another server" else engine
    if twin == "in the same step":
        with engine.requests_held():
            first, request = engine.add(PROMPT), engine.add(PROMPT, arguments=SOON)
            engine.run(until=lambda: engine.is_matched(first) and engine.is_matched(request))
    else:
        request = engine.add(PROMPT, arguments=SOON)
        holds = engine.planner._holds
        with mock.patch.object(engine.planner, "_holds", lambda it: holds(it) or it is request):
            engine.run(until=lambda: engine.is_matched(request))
            other.add(PROMPT)
            other.run(until=lambda: other.counts["offloaded"] == 20)
    engine.run()
    assert (told(engine, request), engine.counts["outlasted"]) == (OUTLASTED, 1)


def test_a_twin_whose_blocks_wait_for_the_pool_leaves_the_word_open(start):
    engine = start()
    with without_slots(engine):
        engine.run(until=engine.add(PROMPT).is_finished)
        twin, stranger = (engine.add(each, arguments=SOON) for each in (PROMPT, PROMPT[::-1]))
        engine.run(until=lambda: twin.is_finished() and stranger.is_finished())
        for answer in engine.planner._answers._waiting:
            answer.ask_at = 0.0  # its time for its offloads is over
        engine.run(until=lambda: not engine.planner._answers.are_waiting())
    assert (told(engine, twin), told(engine, stranger)) == (ENDS_UNKNOWN, None)


def test_blocks_of_the_answer_itself_count(start):
    engine = start()
    engine.generate(START, arguments=SOON)
    start().generate(START, new_tokens=3 * BLOCK)
    assert error_of(engine, START, SOON) is None
    assert error_of(engine, START, SOON, new_tokens=3 * BLOCK) == OUTLASTED


@pytest.mark.parametrize("giver", ["request", "server"])
def test_a_request_for_its_prompts_scores_is_told_the_truth(start, giver):
    start().generate(PROMPT)
    engine = start(expire_s=600) if giver == "server" else start()
    engine.generate([1, 2, 3])
    errors, arguments = [], SOON if giver == "request" else None
    for prompt in (PROMPT[: 5 * BLOCK], PROMPT[::-1][: 5 * BLOCK]):
        sampling = SamplingParams(max_tokens=1, prompt_logprobs=1, extra_args=arguments)
        with engine.replies_held():
            request = engine.add(prompt, sampling=sampling)
            engine.run(until=request.is_finished)
        engine.run()
        errors.append(told(engine, request))
    assert errors == [OUTLASTED, None]


def test_a_servers_own_expiry_is_told_too_if_the_store_has_not_said(start):
    with failing(Kind.LOOKUP, codes.NODE_UNHEALTHY):
        assert error_of(start(expire_s=600), PROMPT) == ENDS_UNKNOWN


def watch_outputs(engine):
    """The list that gets all that the engine sends from now on."""
    outputs, update = [], engine.scheduler.update_from_output

    def watched(*arguments):
        by_client = update(*arguments)
        outputs.extend(each for batch in by_client.values() for each in batch.outputs)
        return by_client

    engine.scheduler.update_from_output = watched
    return outputs


def test_outputs_that_were_held_back_come_whole_and_in_order(start):
    outputs = watch_outputs(engine := start(overlap=True))
    engine.generate(PROMPT, new_tokens=40, arguments=SOON)
    assert [each.finished for each in outputs] == [False] * 39 + [True]
    assert outputs[0].prefill_stats and not engine.planner._answers._by_request


@pytest.mark.skipif(hasattr(EngineCoreOutputs, "packed_logprobs"), reason="that table is a copy")
def test_a_held_output_keeps_its_log_probabilities_when_their_memory_is_reused(start):
    outputs = watch_outputs(engine := start())
    ids, make_output = np.array([[SAMPLED, 3]]), engine._output
    table = LogprobsLists(ids, -ids.astype(np.float32), np.array([1]))

    def with_table(*arguments):
        (output := make_output(*arguments)).logprobs = table
        return output

    engine._output = with_table
    request = engine.add(PROMPT, sampling=SamplingParams(max_tokens=1, logprobs=1, extra_args=SOON))
    engine.run(until=request.is_finished)
    assert not outputs
    ids.fill(-1)  # as when a worker's later message takes its place
    engine.run()
    assert [each.new_logprobs.logprob_token_ids.tolist() for each in outputs] == [[[SAMPLED, 3]]]


def test_the_store_gets_its_time_although_a_long_step_delays_the_question(start):
    engine = start()
    with without_slots(engine):
        engine.run(until=(request := engine.add(PROMPT, arguments=SOON)).is_finished)
        (answer,) = engine.planner._answers._waiting
        answer.ask_at = answer.due_at = time.monotonic()  # as after such a step
        engine.run(until=lambda: not engine.planner._answers.are_waiting())
    assert told(engine, request) is None


def test_a_held_output_does_not_reach_a_later_request_with_the_same_id(start):
    outputs = watch_outputs(engine := start())
    engine._ids = itertools.repeat(0)  # as with VLLM_DISABLE_REQUEST_ID_RANDOMIZATION
    with without_slots(engine):
        engine.run(until=engine.add(PROMPT, arguments=SOON).is_finished)
        engine.step()  # vLLM tells its workers of the end
        assert not outputs  # and its client gives up
        engine.add([1, 2, 3], new_tokens=2)
    engine.run()
    assert [each.finished for each in outputs] == [False, True]


@pytest.mark.skipif(not hasattr(EngineCoreOutputs, "packed_logprobs"), reason="they are in outputs")
def test_an_output_that_moves_to_a_later_batch_keeps_its_log_probabilities():
    def batch(width, **tokens):
        ids = np.array([[token] * width for each in tokens.values() for token in each])
        starts = np.cumsum([0, *map(len, tokens.values())])[:-1].tolist()
        table = LogprobsLists(ids, -ids.astype(np.float32), ids[:, 0], starts)
        outputs = [EngineCoreOutput(name, each) for name, each in tokens.items()]
        return EngineCoreOutputs(outputs=outputs, packed_logprobs=table)

    earlier, later = batch(2, a=[1], held=[2, 3], b=[4]), batch(3, none=[], c=[5])
    first, held, last = outputs_of(earlier)
    replace_outputs(earlier, [first, last]), replace_outputs(later, [*outputs_of(later), held])
    assert [each.request_id for each in later.outputs] == ["none", "c", "held"]
    for own, (ids, logprobs, ranks, _) in outputs_of(earlier) + outputs_of(later):
        columns = ids[:, 0], ids[:, 1], -logprobs[:, 1], ranks
        assert [each.tolist() for each in columns] == [own.new_token_ids] * 4
    replace_outputs(earlier, [])
    assert earlier.packed_logprobs is None  # or an output that joins it would read another's rows


@pytest.mark.parametrize("end", ["pooling", "abort"])
def test_the_word_reaches_an_answer_that_has_no_place_for_it(end):
    pooling = PoolingParams(task="embed") if end == "pooling" else None
    sampling = None if pooling else SamplingParams(detokenize=False)
    request = EngineCoreRequest("r", [1], None, sampling, pooling, 0, None, None, None)
    request.external_req_id = "r"
    queue = during_visit({}, lambda: RequestOutputCollector(request.params.output_kind, "r"))
    processor = OutputProcessor(None, **{"log_stats" if OLD_VLLM else "collect_stats": False})
    processor.add_request(request, None, queue=queue)
    output = EngineCoreOutput("r", [] if pooling else [1])
    output.kv_transfer_params = {"kvpact_error": OUTLASTED}
    if pooling:
        output.pooling_output, output.finish_reason = torch.zeros(1), FinishReason.STOP
    processor.process_outputs([output])
    processor.abort_requests(["r"], internal=True)
    assert queue.kvpact_visit.answer._noted == {OUTLASTED}
