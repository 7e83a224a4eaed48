"""The connector beside another connector, and beside a draft model."""

import json
from pathlib import Path
from unittest import mock

import pytest
from engines.vllm_rig import BLOCK, MODEL, multi_config
from huggingface_hub import hf_hub_download
from vllm import SamplingParams
from vllm.distributed.kv_transfer.kv_connector.v1 import base

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
OTHER = PROMPT[::-1]


class Arrivals(base.KVConnectorMetadata):
    def __init__(self, requests):
        self.requests = requests


class OneGroup(base.KVConnectorBase_V1):
    """Claims the tokens that `offer` says, and leaves their blocks as they are: wrong."""

    offer = (0, False)

    def __init__(self, vllm_config, role, kv_cache_config):
        super().__init__(vllm_config, role, kv_cache_config)
        self._loading = set()

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        return self.offer

    def update_state_after_alloc(self, request, blocks, num_external_tokens):
        if num_external_tokens and self.offer[1]:
            self._loading.add(request.request_id)

    def build_connector_meta(self, scheduler_output):
        arrivals, self._loading = Arrivals(self._loading), set()
        return arrivals

    def get_finished(self, finished_req_ids):
        return None, self._get_connector_metadata().requests

    def _nothing(self, *arguments, **options):
        pass

    start_load_kv = wait_for_layer_load = save_kv_layer = wait_for_save = _nothing


class Elsewhere(OneGroup, base.SupportsHMA):
    def request_finished_all_groups(self, request, block_ids):
        return False, None


ELSEWHERE = {
    "kv_connector": "Elsewhere",
    "kv_connector_module_path": __name__,
    "kv_role": "kv_both",
}
ORDERS = {
    "first": lambda ours: multi_config(ours, ELSEWHERE),
    "second": lambda ours: multi_config(ELSEWHERE, ours),
}


def beside_one_group(ours):
    return multi_config(ours, ELSEWHERE | {"kv_connector": "OneGroup"})


@pytest.mark.parametrize("wrap", [*ORDERS.values(), beside_one_group], ids=[*ORDERS, "one group"])
def test_it_shares_with_engines_that_have_it_alone_and_follows_the_weights(start, wrap):
    inside, alone = start(wrap=wrap, overlap=True, pool_size=8 * 3072), start()
    inside.generate(PROMPT)
    alone.generate(OTHER)
    assert alone.generate(PROMPT) == inside.generate(OTHER) == PREFIX
    inside.weights = "second"
    inside.core().collective_rpc("sync_from_trainer")
    assert inside.generate(PROMPT) == 0


@pytest.mark.parametrize("cache", [{}, {"windows": [3 * BLOCK, None]}], ids=["full", "windows"])
@pytest.mark.parametrize("asynchronous", [False, True])
@pytest.mark.parametrize("order", ORDERS)
def test_nothing_that_rests_on_another_connectors_load_is_stored(
    start, store, order, asynchronous, cache
):
    engine = start(wrap=ORDERS[order], cache=cache)
    engine.generate(PROMPT[: 2 * BLOCK + 1])
    clean = store.stats().slices_in
    with mock.patch.object(engine, "_born_under", mock.Mock()):  # the blocks are wrong
        with mock.patch.object(Elsewhere, "offer", (4 * BLOCK, asynchronous)):
            assert engine.generate(PROMPT, new_tokens=40) == 6 * BLOCK
        assert engine.generate(PROMPT + OTHER) == PREFIX  # vLLM's own cache passes them on
    assert store.stats().slices_in == clean
    branch = PROMPT[: 2 * BLOCK] + OTHER  # parts from them before the first
    engine.generate(branch)
    assert start(cache=cache).generate(branch) == PREFIX + 2 * BLOCK
    for salt in range(12):  # every block is reused, and loses its mark
        engine.generate(OTHER, cache_salt=str(salt))
    engine.evict_local_blocks()
    engine.generate(PROMPT)
    assert start(cache=cache).generate(PROMPT) == PREFIX


@pytest.mark.parametrize("order", ORDERS)
def test_a_request_waits_for_the_clearing_although_another_connector_answers_first(start, order):
    engine = start(wrap=ORDERS[order])
    engine.generate(PROMPT)
    engine.weights = "second"
    engine.core().collective_rpc("reload_weights")
    scoring = SamplingParams(max_tokens=1000, prompt_logprobs=1, ignore_eos=True)
    with mock.patch.object(Elsewhere, "offer", (None, False)):  # its lookup is under way
        first = engine.add(OTHER, sampling=scoring)
        for _ in range(10):
            engine.step()
    engine.run(until=lambda: first.num_output_tokens)
    later = engine.add(PROMPT)
    engine.run(until=later.is_finished)
    assert engine.reused[later.request_id] == 0


@pytest.fixture
def eagle(tmp_path):
    config = json.loads(Path(hf_hub_download(MODEL, "config.json")).read_text())
    config |= {"architectures": ["LlamaForCausalLM"], "model_type": "llama", "num_hidden_layers": 1}
    (tmp_path / "config.json").write_text(json.dumps(config))
    return {"speculation": {"method": "eagle", "model": str(tmp_path), "num_speculative_tokens": 2}}


def test_under_eagle_a_block_is_named_by_the_token_that_follows_it_too(start, eagle):
    first = start(engine=eagle)
    first.generate(PROMPT)
    assert start(engine=eagle).generate(PROMPT) == first.generate(PROMPT) >= PREFIX - BLOCK
    assert start(engine=eagle).generate(PROMPT[: 10 * BLOCK] + OTHER) == 9 * BLOCK
    assert start().generate(PROMPT) == 0


def test_a_draft_models_weights_count(start, eagle):
    start(engine=eagle).generate(PROMPT)
    engine = start(engine=eagle)
    engine.generate(OTHER)
    engine.ranks[1].draft.load_weights(2)
    assert engine.generate(PROMPT) == 0
