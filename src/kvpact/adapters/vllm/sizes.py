"""The `share_across` setting: blocks that servers with other sizes can use too."""

from collections.abc import Iterator, Mapping
from typing import Any

import torch
from vllm.config import ModelConfig, VllmConfig
from vllm.distributed.parallel_state import get_pp_group, get_tp_group

from kvpact.adapters.heads import Heads
from kvpact.adapters.vllm.settings import has_draft_model, refusal
from kvpact.sizes import MAX_RANKS

_WHOLE_NUMBERS = ("auto", "float16", "bfloat16", "fp8", "fp8_e4m3", "fp8_e5m2")  # no scales inside
# With these, the angles at a position do not depend on the longest sequence. With "longrope" they
# do, and with "dynamic" they may.
_FIXED_ROTATIONS = (None, "default", "linear", "llama3", "yarn", "deepseek_yarn")


def heads_of(config: VllmConfig, caches: Mapping[str, torch.Tensor]) -> Heads:
    """Raises if this worker's blocks cannot be cut by head."""
    model, group = config.model_config, get_tp_group()
    counts = model.model_arch_config.total_num_attention_heads, model.get_total_num_kv_heads()
    heads = Heads(*counts, group.rank_in_group, group.world_size, get_pp_group().rank_in_group)
    if unmapped := next(_unmapped(config, heads, caches), None):
        raise cannot_map(unmapped)
    return heads


def cannot_map(what: str) -> ValueError:
    return refusal(
        f"Servers with different numbers of ranks cannot share {what}. "
        'Remove "tensor_parallel_size" from "share_across".'
    )


def length_that_counts(model: ModelConfig) -> int:
    """The model's default `max_model_len`, if blocks have the same bytes with that as with this
    server's own. So it also shares with servers that set neither that nor `share_across`."""
    rope: dict[str, Any] = getattr(model.hf_text_config, "rope_parameters", None) or {}
    by_layer = [each for each in rope.values() if isinstance(each, dict)] or [rope]
    if any(each.get("rope_type") not in _FIXED_ROTATIONS for each in by_layer):
        return int(model.max_model_len)
    return int(max(model.max_model_len, model.get_and_verify_max_len(None)))


def _unmapped(
    config: VllmConfig, heads: Heads, caches: Mapping[str, torch.Tensor]
) -> Iterator[str]:
    model, cache = config.model_config, config.cache_config
    if model.use_mla:
        yield "latent attention"
    if model.is_moe:
        yield "a model with experts"
    if model.quantization:
        yield f"weights that are quantized as {model.quantization}"
    if has_draft_model(config):
        yield "a draft model"
    if config.offload_config.prefetch.offload_group_size:
        yield "weights that are prefetched"
    if cache.cache_dtype not in _WHOLE_NUMBERS:
        yield f"--kv-cache-dtype {cache.cache_dtype}"
    if heads.key_value * config.parallel_config.pipeline_parallel_size > MAX_RANKS:
        yield f"over {MAX_RANKS} key-value heads, counting each pipeline stage's"
    for name, layer in caches.items():
        if layer.shape[1] != len(heads.shards):
            yield f"{name}, whose cache has {layer.shape[1]} heads and not {len(heads.shards)}"
