"""Models that mix sliding-window and full layers, under vLLM's hybrid cache manager."""

from functools import partial

import pytest
from engines import vllm_rig as rig
from engines.vllm_rig import BLOCK, SAMPLED, Engine

PROMPT = list(range(100, 100 + 20 * BLOCK + 5))
PREFIX = 20 * BLOCK
WINDOW = 3 * BLOCK
GEMMA = {"windows": [WINDOW] * 5 + [None]}
MODELS = {
    "five to one": GEMMA,
    "alternating": {"windows": [WINDOW + 5, None] * 2},
    "uneven groups": {"windows": [WINDOW] * 5 + [None] * 2},
    "two block sizes": {"windows": [WINDOW, None], "head_size": [8, 16]},
    "only windows": {"windows": [WINDOW] * 2},
    "block outermost": GEMMA | {"layout": "BLHNC"},
}


@pytest.fixture
def start(cluster, store):
    return partial(Engine, cluster, cache=GEMMA, engine={"step_tokens": 64})


def test_the_connector_costs_no_cache_capacity():
    def cache_with(transfer):
        config = rig.engine_config(transfer)
        assert not config.scheduler_config.disable_hybrid_kv_cache_manager
        return rig.cache_configs(config, 200, **GEMMA)[0]

    connected = cache_with(rig.transfer_config({"store": "127.0.0.1:1", "generation": "g"}))
    assert len(connected.kv_cache_groups) == 6
    assert connected.num_blocks == cache_with(None).num_blocks


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("model", MODELS)
def test_any_prefix_of_prompt_and_answer_is_reloaded(start, model, overlap):
    first, second = (start(cache=MODELS[model], overlap=overlap) for _ in "ab")
    first.generate(PROMPT, new_tokens=40)
    for blocks in (2, 10, 22):
        prompt = [*PROMPT, *[SAMPLED] * 40][: blocks * BLOCK + 1]
        assert second.generate(prompt) == blocks * BLOCK  # the later ones follow a local hit
    second.evict_local_blocks()
    assert second.generate(PROMPT) == PREFIX


def test_a_reload_moves_only_what_the_windows_reach(start, store):
    start(ranks=1).generate(PROMPT)
    assert start(ranks=1).generate(PROMPT) == PREFIX
    assert store.stats().slices_out == 20 + 5 * 3


@pytest.mark.parametrize("local", [0, 5 * BLOCK])
def test_a_failed_reload_is_recomputed(start, store, local):
    first, second = start(), start()
    second.generate(PROMPT[: local + 1])
    first.generate(PROMPT)
    request = second.add(PROMPT)
    second.run_until_matched(request)
    store.kill()
    second.run()
    assert (request.num_output_tokens, second.reused[request.request_id]) == (1, local)
    assert second.scheduler.kv_cache_manager.usage == 0


@pytest.mark.parametrize("model", ["five to one", "only windows"])
def test_a_local_hit_that_the_store_lacks_is_no_gap_for_what_follows(start, erase, model):
    start = partial(start, cache=MODELS[model], tenant="acme")
    first = start()
    first.generate(PROMPT[: 10 * BLOCK + 1])
    erase("acme")  # the local cache stays
    assert first.generate(PROMPT) == 10 * BLOCK
    for blocks, reused in ((20, 20), (10, 10), (9, 0)):  # the last needs a window that was dropped
        prompt = PROMPT[: blocks * BLOCK + 1]
        assert start().generate(prompt) == reused * BLOCK
