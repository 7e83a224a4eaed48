"""What shapes a block beside this engine's own tensors: code, embeddings, others' experts."""

import importlib.util
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from engines.vllm_rig import BLOCK, Rank, adapter_path, image
from vllm.lora.request import LoRARequest

from kvpact.adapters.vllm import hooks

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
OTHER = PROMPT[::-1]


def test_the_source_of_a_layer_counts_wherever_it_is_installed(start, tmp_path, monkeypatch):
    def start_with(name, scale):
        file = tmp_path / f"{name}.py"
        file.write_text(f"import torch\nclass Layer(torch.nn.Module):\n    scale = {scale}\n")
        spec = importlib.util.spec_from_file_location(name, file)
        monkeypatch.setitem(sys.modules, name, module := importlib.util.module_from_spec(spec))
        spec.loader.exec_module(module)
        monkeypatch.setattr(
            Rank, "get_model", lambda it: torch.nn.Sequential(it.model, module.Layer())
        )
        return start()

    start_with("plugin", 1).generate(PROMPT)
    assert start_with("copy_of_plugin", 1).generate(PROMPT) == PREFIX
    assert start_with("corrected_plugin", 8).generate(PROMPT) == 0


def test_media_are_not_stored_under_a_name_whose_earlier_adapter_may_have_encoded_them(start):
    engine, reader = start(immutable_adapters=True), start(immutable_adapters=True)
    engine.planner.inputs._adapts_media = True  # the rig's model has no encoder to adapt
    engine.generate(
        PROMPT, lora_request=LoRARequest("chat", 1, adapter_path("v1")), mm_features=image("cat")
    )
    successor = {"lora_request": LoRARequest("chat", 2, adapter_path("v2"))}
    engine.generate(PROMPT, mm_features=image("cat"), **successor)
    engine.generate(OTHER, **successor)
    assert reader.generate(PROMPT, mm_features=image("cat"), **successor) == 0
    assert reader.generate(OTHER, **successor) == PREFIX


@pytest.mark.parametrize("when", ["before a step", "during a step"])
def test_what_another_engines_new_experts_compute_is_not_stored(start, when):
    engine, store, other = start(ranks=1), torch.distributed.HashStore(), hooks.UpdateFlag()
    (rank,) = engine.ranks
    model = rank.connector._model
    model._is_divided, model._at_launch = True, model._read()
    other.shared_store = rank.connector.update_flag.shared_store = store
    engine.generate(OTHER)
    request = engine.add(PROMPT)
    with engine.requests_held():
        engine.run(until=lambda: engine.is_matched(request))
    forward, updates = engine.forward, [other.set]

    def update_then_forward(*arguments):
        while updates:
            updates.pop()()
        return forward(*arguments)

    if when == "before a step":
        updates.pop()()
    with mock.patch.object(engine, "forward", update_then_forward):
        engine.run()
    reader = start(ranks=1)
    assert (reader.generate(OTHER), reader.generate(PROMPT)) == (PREFIX, 0)


def test_any_call_on_the_workers_is_announced_to_the_engines_that_share_their_experts(start):
    core = start().core()
    core.scheduler.vllm_config = SimpleNamespace(
        parallel_config=SimpleNamespace(data_parallel_size=2),
        model_config=SimpleNamespace(is_moe=True),
    )
    core.collective_rpc("sync_from_trainer")
    called = [call.args[0] for call in core.model_executor.collective_rpc.call_args_list]
    assert called == ["kvpact_announce_update", "sync_from_trainer"]
