"""Only blocks that the engine has computed, as their hashes say, reach the store."""

import json
import shutil
from pathlib import Path
from unittest import mock

import pytest
import torch
from engines import vllm_rig as rig
from engines.vllm_rig import BLOCK, SAMPLED, adapter_path
from huggingface_hub import hf_hub_download
from vllm.config import LoRAConfig, ModelConfig, VllmConfig
from vllm.lora.request import LoRARequest
from vllm.model_executor.models.utils import StageMissingLayer
from vllm.v1.core.sched.request_queue import SchedulingPolicy
from vllm.v1.request import RequestStatus

from kvpact.adapters.fingerprint import fingerprint_rank, weights_of
from kvpact.adapters.vllm import identity
from kvpact.adapters.vllm.settings import read_settings

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
OTHER = PROMPT[::-1]


@pytest.mark.parametrize("overlap", [False, True])
def test_blocks_of_a_request_that_was_taken_out_of_its_step_are_never_used(start, overlap):
    engine = start(blocks=25, overlap=overlap, engine={"max_tokens": 24 * BLOCK})
    scheduler = engine.scheduler
    scheduler.policy, scheduler.scheduler_reserve_full_isl = SchedulingPolicy.PRIORITY, False
    scheduler.scheduler_config.long_prefill_token_threshold = 5 * BLOCK
    scheduler.adaptive_long_prefill_threshold = scheduler.defer_block_free = False
    engine.generate([1, 2, 3])
    victim, urgent = engine.add(PROMPT, priority=1), engine.add(OTHER[: 11 * BLOCK], priority=0)
    with engine.requests_held():
        engine.run(until=lambda: engine.is_matched(victim) and engine.is_matched(urgent))
    engine.step(), engine.step()
    # Each has 10 blocks. The victim gets the last 4, and the urgent one then needs another.
    scheduler.scheduler_config.long_prefill_token_threshold = 4 * BLOCK
    engine.run()
    assert victim.num_preemptions
    assert start(engine={"max_tokens": 24 * BLOCK}).generate(PROMPT) == PREFIX


def test_a_block_whose_filling_nobody_saw_is_not_stored(start, store):
    engine = start()
    engine.generate([1, 2, 3])
    cache, unplanned = engine.scheduler.kv_cache_manager, engine.add(PROMPT, cache_salt="a")
    engine.scheduler.finish_requests(unplanned.request_id, RequestStatus.FINISHED_ABORTED)
    cache.allocate_slots(unplanned, 5 * BLOCK, delay_cache_blocks=True)
    unplanned.num_computed_tokens = 5 * BLOCK
    cache.cache_blocks(unplanned, 5 * BLOCK)
    cache.free(unplanned)
    with mock.patch.object(engine, "_born_under", mock.Mock()):  # the blocks are wrong
        assert engine.generate(PROMPT, cache_salt="a") == 5 * BLOCK
    assert store.stats().slices_in == 0


@pytest.mark.parametrize("overlap", [False, True])
def test_a_local_hit_on_an_answer_is_stored_with_what_follows(start, overlap):
    engine = start(overlap=overlap)
    engine.generate(PROMPT[:PREFIX], new_tokens=2 * BLOCK + 1)
    turn = [*PROMPT[:PREFIX], *[SAMPLED] * (2 * BLOCK + 1), *OTHER]
    assert engine.generate(turn) == PREFIX + 2 * BLOCK
    assert start().generate(turn) == 2 * PREFIX + 2 * BLOCK


def test_a_block_that_streamed_input_has_rewritten_is_not_stored_by_a_later_request(start):
    engine, first = start(), PROMPT[: 4 * BLOCK - 1]
    session = engine.add(first, resumable=True)
    engine.run()
    with mock.patch.object(engine, "_ids", iter([session.request_id[1:]])):
        engine.add(OTHER[:BLOCK], resumable=True)  # which takes the place of the sampled token
    engine.run()
    engine.scheduler.finish_requests(session.request_id, RequestStatus.FINISHED_ABORTED)
    transcript = [*first, SAMPLED, *OTHER]
    with mock.patch.object(engine, "_born_under", mock.Mock()):  # vLLM 0.31's own hit is wrong
        engine.generate(transcript)
    assert start(role="kv_consumer").generate(transcript) >= 3 * BLOCK  # the model checks them
    branch = PROMPT[: 3 * BLOCK] + OTHER  # the first piece was not rewritten
    assert engine.generate(branch) == 3 * BLOCK
    assert start().generate(branch) == PREFIX + 3 * BLOCK


@pytest.fixture
def second_runner():
    """On 0.31 too. A configuration has one stage while vLLM checks it, and asks for Triton."""
    has_stages = property(lambda config: config.parallel_config.pipeline_parallel_size > 1)
    with mock.patch.object(VllmConfig, "use_v2_model_runner", has_stages, create=True):
        yield


ANSWER = 4 * BLOCK + 4
TURN = [*PROMPT[:PREFIX], *[SAMPLED] * ANSWER, *OTHER]


@pytest.mark.parametrize("stages", [2, 3])
def test_what_a_pause_makes_a_pipeline_spoil_is_not_stored(start, second_runner, stages):
    engine = start(ranks=stages, stages=stages)
    request = engine.add(PROMPT[:PREFIX], ANSWER)
    engine.run(until=lambda: request.num_computed_tokens == PREFIX + BLOCK + 3)
    engine.end_open_steps()
    engine.run()
    with mock.patch.object(engine, "_born_under", mock.MagicMock()):  # vLLM's own hit is wrong
        assert engine.generate(TURN) == PREFIX + 4 * BLOCK
    assert start(ranks=stages, stages=stages).generate(TURN) == PREFIX + BLOCK


@pytest.mark.parametrize("overlap", [False, True])
def test_a_pipeline_that_keeps_its_pace_stores_answers(start, second_runner, overlap):
    options = {"stages": 2, "overlap": overlap, "engine": {"step_tokens": 4 * BLOCK}}
    start(**options).generate(PROMPT[:PREFIX], ANSWER)
    assert start(**options).generate(TURN) == PREFIX + 4 * BLOCK


def test_what_such_a_pipeline_stored_unchecked_is_not_served(start, second_runner):
    with mock.patch.object(identity, "steps_to_skip", lambda _: 0):
        start(stages=2).generate(PROMPT)
    assert start(stages=2).generate(PROMPT) == 0


SWAPS = {
    "loaded in place": lambda e: e.core().add_lora(
        LoRARequest("a", 1, adapter_path("v2"), load_inplace=True)
    ),
    "loaded under its id": lambda e: e.core().add_lora(LoRARequest("b", 1, adapter_path("v2"))),
    "asked for in place": lambda e: e.add(
        [1], lora_request=LoRARequest("a", 1, adapter_path("v2"), load_inplace=True)
    ),
}


@pytest.mark.parametrize("swap", SWAPS)
def test_nothing_that_is_computed_after_a_swap_is_stored_for_the_old_adapter(start, swap):
    options = {"immutable_adapters": True, "engine": {"step_tokens": 4 * BLOCK}}
    engine, old = start(**options), LoRARequest("a", 1, adapter_path("v1"))
    running, queued = (engine.add(prompt, lora_request=old) for prompt in (PROMPT, OTHER))
    with engine.requests_held():
        engine.run(until=lambda: engine.is_matched(running) and engine.is_matched(queued))
    engine.step()
    SWAPS[swap](engine)
    engine.run()
    # The old adapter comes back under a new id, and finds the spoiled blocks in vLLM's cache.
    assert engine.generate(PROMPT, lora_request=LoRARequest("a", 2, adapter_path("v1"))) == PREFIX
    reader = start(role="kv_consumer", **options)
    assert [reader.generate(each, lora_request=old) for each in (PROMPT, OTHER)] == [4 * BLOCK, 0]


def namespace(**model):
    config = rig.engine_config(
        rig.transfer_config({"store": "127.0.0.1:1", "generation": "g"}), **model
    )
    return lambda: identity.namespace_of(config, read_settings(config), [])


@pytest.fixture
def folder(tmp_path):
    shutil.copy(hf_hub_download(rig.MODEL, "config.json"), tmp_path)
    return tmp_path


@pytest.mark.parametrize("file", ["video_preprocessor_config.json", "processor_config.json"])
def test_the_settings_of_a_models_processors_count(folder, file):
    current, seen = namespace(model=str(folder)), []
    with mock.patch.object(ModelConfig, "is_multimodal_model", True):
        for edge in (280, 224, 280):
            Path(folder, file).write_text(json.dumps({"size": {"longest_edge": edge}}))
            seen.append(current())
    assert seen[0] == seen[2] != seen[1]


def test_a_models_own_code_counts(folder):
    current = namespace(model=str(folder), trust_remote_code=True)
    before = current()
    (folder / "modeling.py").write_text("SCALE = 2")
    assert current() != before


def test_blocks_of_an_edition_that_may_have_spoiled_them_are_not_served(start):
    with mock.patch.object(identity, "EDITION", 1):
        start().generate(PROMPT)
    assert start().generate(PROMPT) == 0


def test_a_layer_that_vllm_leaves_out_does_not_count():
    model = torch.nn.Sequential(torch.nn.Linear(2, 2))
    plain = fingerprint_rank(weights_of(model))
    unused = torch.nn.Linear(2, 2, device="meta")
    vars(unused).update(quant_method=object(), num_embeddings_per_partition=64, embedding_dim=64)
    model.append(StageMissingLayer("output", unused))
    assert fingerprint_rank(weights_of(model)) == plain


@pytest.mark.parametrize("overlap", [False, True])
def test_what_a_cpu_computes_beside_an_adapter_is_not_stored_as_the_base_models(start, overlap):
    engine, reader = (start(engine={"lora": LoRAConfig()}, overlap=overlap) for _ in "ab")
    engine.generate(PROMPT[: 5 * BLOCK + 1])
    tuned = engine.add(
        [5], new_tokens=2000, lora_request=LoRARequest("tuned", 1, adapter_path("tuned"))
    )
    engine.run(until=lambda: tuned.num_output_tokens)
    spoiled = engine.add(PROMPT)
    engine.run(until=spoiled.is_finished)
    engine.scheduler.finish_requests(tuned.request_id, RequestStatus.FINISHED_ABORTED)
    engine.run()
    assert engine.generate(PROMPT) == PREFIX  # vLLM's own cache has them still
    engine.generate(OTHER)
    assert (reader.generate(PROMPT), reader.generate(OTHER)) == (5 * BLOCK, PREFIX)


def test_what_a_release_stored_that_took_no_such_care_is_not_served(start):
    with mock.patch.object(identity, "leaks_adapters", lambda _: False, create=True):
        start(engine={"lora": LoRAConfig()}).generate(PROMPT), start().generate(PROMPT)
    assert start(engine={"lora": LoRAConfig()}).generate(PROMPT) == 0
    assert start().generate(PROMPT) == PREFIX
