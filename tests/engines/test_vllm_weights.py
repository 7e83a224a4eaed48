"""Blocks are shared exactly where the weights are equal. The rig's model fails on a wrong block."""

import threading
import time
from unittest import mock

import pytest
from cluster import eventually
from engines.vllm_rig import BLOCK, SAMPLED, image

from kvpact import Kind
from kvpact.adapters.vllm import model
from kvpact.adapters.vllm.transfers import WorkerTransfers

PROMPT = list(range(100, 100 + 20 * BLOCK + 5))
OTHER = PROMPT[::-1]
# vLLM admits a prompt that it has whole before the workers can report an update. It waits for this.
LONGER = PROMPT + [1] * BLOCK
PREFIX = 20 * BLOCK

# Every way in which the connector learns that tensors may have been written.
SIGNS = {
    "pause that clears caches": lambda e: e.core()._reset_caches(reset_running_requests=False),
    "reset of vLLM's own cache": lambda e: e.scheduler.reset_prefix_cache(),
    "update in the workers": lambda e: e.load_weights(e.weights),
    "call of a worker extension": lambda e: e.core().collective_rpc("sync_from_trainer"),
    "weight version": lambda e: e.name_weights("ignored"),
}


def test_other_weights_at_the_same_path_share_nothing(start):
    start().generate(PROMPT)
    assert start(weights="second").generate(PROMPT) == 0
    assert start(weights="second").generate(PROMPT) == PREFIX


def test_one_ranks_weights_count(start):
    start().generate(PROMPT)
    engine = start()
    engine.ranks[1].load("second")
    assert engine.generate(PROMPT) == 0


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("sign", SIGNS)
def test_sharing_follows_the_weights_there_and_back(start, sign, overlap):
    engine, old, new = start(overlap=overlap), start(), start(weights="second")
    engine.generate(PROMPT)
    engine.weights = "second"
    SIGNS[sign](engine)
    assert engine.generate(LONGER) == 0
    engine.generate(OTHER)
    assert (old.generate(OTHER), new.generate(OTHER)) == (0, PREFIX)
    engine.weights = "first"
    SIGNS[sign](engine)
    assert engine.generate(PROMPT + [2] * BLOCK) == engine.generate(OTHER) == PREFIX


def test_a_match_tells_of_an_update_whose_report_is_still_on_its_way(start):
    engine, stepped, match = start(overlap=True), threading.Event(), WorkerTransfers._match
    engine.generate(PROMPT)
    engine.load_weights("second")
    with mock.patch.object(WorkerTransfers, "_match", lambda *a: (stepped.wait(60), match(*a))):
        request = engine.add(LONGER)
        engine.step()  # in which the workers see the update
        stepped.set()
        while not engine.is_matched(request):
            engine.planner._operations.collect()
            time.sleep(0.001)
    engine.run()
    assert engine.reused[request.request_id] == 0


@pytest.mark.parametrize("sign", SIGNS)
def test_a_busy_engine_with_unchanged_weights_keeps_sharing(start, sign):
    start().generate(PROMPT)
    engine = start()
    running = engine.add(range(10), new_tokens=2000)
    engine.run(until=lambda: running.num_output_tokens)
    if "pause" in sign:  # vLLM clears no cache under a running request, so it preempts that
        engine.core()._reset_caches(reset_running_requests=True)
    else:
        SIGNS[sign](engine)
    request = engine.add(PROMPT)
    engine.run(until=request.is_finished)
    assert engine.reused[request.request_id] == PREFIX


@pytest.mark.parametrize("overlap", [False, True])
def test_calls_that_come_in_every_step_keep_no_request_out(start, overlap):
    start().generate(PROMPT)
    engine = start(overlap=overlap)
    engine.generate([1, 2, 3])
    request = engine.add(PROMPT)
    for _ in range(30):
        SIGNS["call of a worker extension"](engine)
        engine.step()
    assert request.is_finished() and engine.reused[request.request_id] == 0
    engine.run()
    engine.evict_local_blocks()
    assert engine.generate(PROMPT) == PREFIX


@pytest.mark.parametrize("overlap", [False, True])
def test_nor_do_they_if_the_weights_cannot_be_read(start, overlap):
    with mock.patch("kvpact.adapters.fingerprint.is_readable", return_value=False):
        engine = start(overlap=overlap)
        engine.generate([1, 2, 3])
        request = engine.add(PROMPT)
        for _ in range(30):
            SIGNS["call of a worker extension"](engine)
            engine.step()
        assert request.is_finished()


@pytest.mark.parametrize("changed_in", range(2, 8))
def test_an_update_among_such_calls_spoils_no_stored_block(start, changed_in):
    engine = start()
    engine.generate(PROMPT)
    engine.add([*PROMPT, *OTHER])
    for step in range(12):
        if step == changed_in:
            engine.weights = "second"
        SIGNS["call of a worker extension"](engine)
        engine.step()
    engine.run()
    for weights in ("first", "second"):  # the model fails on a wrong block
        start(weights=weights).generate([*PROMPT, *OTHER])


def test_sleeping_weights_are_not_read_and_sharing_goes_on_after_waking(start):
    engine = start()
    engine.generate(PROMPT)
    engine.core()._reset_caches()  # what a sleep does
    with mock.patch.object(engine.ranks[0], "get_model", side_effect=AssertionError):
        engine.scheduler.update_from_output(*engine.execute(engine.scheduler.schedule()))
    engine.core().wake_up()
    assert engine.generate(PROMPT) == PREFIX


@pytest.mark.parametrize("used", [False, True])
def test_a_reset_of_the_external_cache_hides_its_blocks_from_this_engine_only(start, used):
    start().generate(PROMPT)
    engine = start()
    if used:
        assert engine.generate(PROMPT) == PREFIX
    for _ in range(2):  # the second hides what the engine has stored since the first
        assert engine.core().reset_prefix_cache(reset_connector=True)
        assert engine.generate(PROMPT) == 0
        engine.evict_local_blocks()
        assert engine.generate(PROMPT) == PREFIX
    assert start().generate(PROMPT) == PREFIX


@pytest.mark.parametrize("used", [False, True])
def test_a_reset_of_the_external_cache_for_new_weights_keeps_sharing(start, used):
    start(weights="second").generate(PROMPT)
    engine = start()
    if used:
        engine.generate(PROMPT)
    engine.load_weights("second")
    assert engine.core().reset_prefix_cache(reset_connector=True)
    assert engine.generate(PROMPT) == PREFIX


@pytest.mark.parametrize("sign", SIGNS)
def test_old_image_embeddings_do_not_outlive_their_weights(start, sign):
    engine = start()
    engine.generate(PROMPT, mm_features=image("cat"))
    engine.generate(OTHER, mm_features=image("dog"))
    engine.weights = "second"
    SIGNS[sign](engine)
    assert engine.generate(LONGER, mm_features=image("cat")) == 0
    assert engine.ranks[0].embeddings == {"cat": "second"}
    assert start(weights="second").generate(PROMPT, mm_features=image("cat")) == PREFIX


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("piece", [0, 2, 19])
@pytest.mark.parametrize("sign", ["update in the workers", "call of a worker extension"])
def test_a_weight_update_in_the_middle_of_a_reload(start, sign, piece, overlap):
    start().generate(PROMPT)
    engine = start(pool_size=2 * 3072, overlap=overlap)
    reached, updated = threading.Event(), threading.Event()
    engine.before_piece(piece, lambda: (reached.set(), updated.wait(60)))
    request = engine.add(PROMPT)
    engine.run(until=reached.is_set)
    engine.weights = "second"
    SIGNS[sign](engine)
    updated.set()
    for rank in engine.ranks:  # the rest arrives before the next step
        reloads = rank.connector._worker._transfers.reloads
        eventually(lambda reloads=reloads: not reloads._jobs)
    engine.run()
    assert engine.reused[request.request_id] == 0


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("then", ["second", "first"])
def test_a_request_that_spans_an_update_stores_nothing_more(start, then, overlap):
    engine = start(overlap=overlap)
    spanning = engine.add(PROMPT, new_tokens=100)
    engine.run(until=lambda: spanning.num_output_tokens > 5)
    engine.load_weights("second")
    engine.step()
    engine.load_weights(then)
    with mock.patch.object(engine, "_born_under", mock.Mock()):  # its blocks are mixed, as in vLLM
        engine.run()
    assert engine.generate(PROMPT) == (PREFIX if then == "first" else 0)
    assert start(weights=then).generate([*PROMPT, *[SAMPLED] * 100]) == PREFIX


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("back", [False, True])
def test_an_offload_planned_before_an_update_is_not_carried_out(start, back, overlap):
    engine = start(overlap=overlap, engine={"step_tokens": 4 * BLOCK})
    request = engine.add(PROMPT)
    engine.run(until=lambda: request.num_computed_tokens)
    engine.load_weights("second")
    engine.step()
    if back:  # the next plan is of the right weights, but builds on blocks of the others
        engine.load_weights("first")
    with mock.patch.object(engine, "_born_under", mock.Mock()):
        engine.run()
    assert engine.operations[Kind.OFFLOAD] == 2 + overlap
    assert start(role="kv_consumer").generate(PROMPT) == 4 * BLOCK
    assert start(weights="second").generate(PROMPT) == 0


@pytest.mark.parametrize("sign", SIGNS)
def test_experts_that_other_engines_hold_count_and_are_unknown_after_an_update(start, sign):
    config = mock.Mock()
    config.configure_mock(
        **{
            "model_config.is_moe": True,
            "speculative_config": None,
            "parallel_config.data_parallel_size": 2,
            "parallel_config.enable_elastic_ep": False,
            "offload_config.prefetch.offload_group_size": 0,
        }
    )

    def start_beside(other_experts):
        engine = start(ranks=1)
        (rank,) = engine.ranks
        with mock.patch.multiple(
            model, get_dp_group=mock.Mock(), gather=lambda own, _: [own, other_experts]
        ):
            rank.connector._model = model.LoadedModel(config, rank)
        return engine

    start_beside(b"a").generate(PROMPT)
    assert (start_beside(b"a").generate(PROMPT), start_beside(b"b").generate(PROMPT)) == (PREFIX, 0)
    updated = start_beside(b"a")
    SIGNS[sign](updated)
    assert updated.generate(PROMPT) == 0


def test_a_weight_version_becomes_the_generation_if_asked_for(start):
    first, second = start(follow_weight_version=True), start(follow_weight_version=True)
    first.generate(PROMPT)
    for engine in (first, second):
        engine.load_weights("second")
        engine.name_weights("v2")
    assert (first.generate(PROMPT), second.generate(PROMPT)) == (0, PREFIX)
    assert start(generation="v2", weights="second").generate(PROMPT) == PREFIX
    assert start(weights="second").generate(PROMPT) == 0


def test_one_version_for_different_weights_shares_nothing(start):
    engines = [start(follow_weight_version=True, weights=weights) for weights in "ab"]
    for engine in engines:
        engine.name_weights("1")
        assert engine.generate(PROMPT) == 0


@pytest.mark.parametrize("name", [" ", "x" * 2000], ids=["blank", "long"])
def test_a_version_that_is_no_name_is_refused(start, name):
    start().generate(PROMPT)
    engine = start(follow_weight_version=True)
    with pytest.raises(ValueError, match="stays in generation 'first'"):
        engine.name_weights(name)
    assert engine.generate(PROMPT) == PREFIX


@pytest.mark.parametrize(("weights", "reused"), [("first", PREFIX), ("third", 0)])
def test_a_canary_rolls_back_into_the_fleets_cache_if_its_weights_do(start, weights, reused):
    fleet, canary = start(), start(follow_weight_version=True)
    fleet.generate(PROMPT)
    canary.generate(OTHER)
    canary.load_weights("second")
    canary.name_weights("v2")
    assert canary.generate(PROMPT) == 0
    canary.load_weights(weights)
    canary.name_weights("first")
    assert canary.generate(PROMPT) == reused
    canary.generate(PROMPT, cache_salt="new")
    assert fleet.generate(PROMPT, cache_salt="new") == reused


@pytest.mark.parametrize("names", [["v2"], ["v2", "first"]], ids=str)
def test_a_request_that_spans_a_switch_is_not_offloaded_after_it(start, names):
    engine = start(follow_weight_version=True)
    spanning = engine.add(PROMPT, new_tokens=100)
    engine.run(until=lambda: spanning.num_output_tokens and not engine.planner._operations)
    stored, offloads = engine.counts["offloaded"], engine.operations[Kind.OFFLOAD]
    for name in names:
        engine.name_weights(name)
        engine.step()
    engine.run()
    assert engine.operations[Kind.OFFLOAD] == offloads and engine.counts["dropped"]
    reused = start(generation=names[-1]).generate([*PROMPT, *[SAMPLED] * 100])
    assert reused == (stored * BLOCK if names[-1] == "first" else 0)


@pytest.mark.parametrize("overlap", [False, True])
def test_no_block_passes_from_one_generation_to_the_next_through_vllms_cache(start, overlap):
    start().generate(PROMPT)
    engine = start(follow_weight_version=True, overlap=overlap)
    running = engine.add(PROMPT, new_tokens=100)
    engine.run(until=lambda: running.num_output_tokens)
    engine.name_weights("second")
    assert engine.generate(PROMPT) == 0
    assert start(generation="second").generate([*PROMPT, *[SAMPLED] * 100]) == PREFIX
    chat = [*PROMPT, *[SAMPLED] * 100]
    for turn in (1, 2):  # no block of the request that spanned the switch holds these up
        engine.generate(chat := chat + [turn] * 2 * BLOCK)
    assert start(generation="second").generate(chat) == len(chat) // BLOCK * BLOCK


def test_weights_that_are_written_past_the_engine_store_nothing_under_the_old_ones(start):
    engine, prompt = start(), list(range(7000, 7000 + 4 * BLOCK + 1))
    engine.generate([1, 2, 3])
    engine.weights = "written unannounced"
    engine.generate(prompt)
    assert start(role="kv_consumer").generate(prompt) == 0
    engine.generate(prompt)  # by now it has read them again
    assert start(weights="written unannounced").generate(prompt) == 4 * BLOCK
