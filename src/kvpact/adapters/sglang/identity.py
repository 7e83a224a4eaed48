"""What must be equal for two servers to share pages: the weights, and all but harmless settings."""

import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import sglang
import torch
from sglang.srt.environ import envs
from sglang.srt.layers.moe.paged_experts.disk_tier import TieredExpertStore
from sglang.srt.layers.rotary_embedding.rope_variant import Phi3LongRoPEScaledRotaryEmbedding
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.runtime_context import get_context

from kvpact import Namespace
from kvpact.adapters.code import digest_code
from kvpact.adapters.fingerprint import (
    FINGERPRINT_BYTES,
    fingerprint_rank,
    share_nothing,
    weights_of,
)
from kvpact.adapters.identity import (
    EDITION,
    digest_settings,
    join_ranks,
    list_settings,
    save_settings,
    shown_settings,
)
from kvpact.adapters.sglang import sizes
from kvpact.adapters.sglang.config import argument, declared_harmless
from kvpact.adapters.sglang.ranks import gather
from kvpact.keys.identity import digest

log = logging.getLogger(__name__)

# Server arguments, by why they are harmless. Like the mix of a batch, some change how sums round.
_HARMLESS_ARGUMENTS = {
    "where the weights came from: the fingerprint and the generation cover that": """
        model_path load_format model_loader_extra_config download_dir model_checksum weight_version
        weight_loader_* weight_cache_* remote_instance_* modelexpress_config decrypted_*
        startup_weight_load_mode delete_ckpt_after_loading checkpoint_* random_seed
    """,
    "what happens before the tokens are hashed, or after the logits": """
        *tokenizer* *chat_template* completion_template *_parser tool_server *sampling* stream_*
        constrained_json_* grammar_backend *watermark* incremental_streaming_output
        allow_auto_truncate return_input_ids return_output_ids allow*_media_* media_url_*
        enable_custom_logit_processor enable_response_store batch_notify_size
    """,
    "when work runs, and how it is compiled": """
        *schedul* *priority* *max_running_requests* max_queued_requests max_prefill_tokens
        chunked_prefill_size prefill_max_requests prefill_decode_interval* *prefill_delayer*
        retraction_policy num_continuous_decode_steps load_balance_method min_free_slots_delay
        pp_max_micro_batch_size
        *cuda_graph* *torch_compile* *warmup* sleep_on_idle gc_* *_timeout *_timeout_secs
    """,
    "how much memory there is, and what is kept in it": """
        mem_fraction_static max_total_tokens *radix_eviction_policy* hicache_ratio hicache_size
        hicache_host_memory_* hicache_write_policy hicache_storage_backend* file_storage_path
        hicache_storage_prefetch_* enable_memory_saver enable_*weights_cpu_backup max_*_loras
    """,
    "where processes run, and how they are reached": """
        host port *_port nnodes node_rank dist_init_addr base_gpu_id gpu_id_step numa_node use_ray
        dp_size *api_key ssl_* enable_ssl_refresh *http* grpc_* fastapi_root_path sidecar*
        *_ib_device *_worker_num encoder_*urls disaggregation_transfer_backend
    """,
    "what is reported": """
        log_* *metric* *_buckets bucket_* *trace* otlp_* *_log_* *_logging stat_loggers
        crash_dump_folder kv_events_config load_publish_endpoint load_snapshot_publish_interval
        enable_cache_report custom_sigquit_handler
    """,
}
_HARMLESS_VARIABLES = """
    *_PORT *_PORT_* *_HOST *_HOSTNAME *_IP *_ADDR *_URL *_DIR *_TIMEOUT* *_API_KEY SGLANG_RUN_ID
    SGLANG_LOG_* SGLANG_LOGGING_* SGLANG_OTLP_* SGLANG_DP_RANK SGLANG_IS_FIRST_RANK_ON_NODE
    SGLANG_IMAGE_TAG SGLANG_BUILD_URL SGLANG_ENABLE_TORCH_COMPILE
"""
# Of a pool: how many pages it has, where it lies, and what it is doing now.
_HARMLESS_IN_POOLS = """
    size logical_size _alloc_size index_buf_size page_num num_pages _kv_rows _backed_view_rows
    *capacity* staging_* fd device pin_memory *custom_mem_pool
    num_release_slots post_capture_active load_block_quota
"""
_HARMLESS = [
    *(f"arguments.{name}" for name in " ".join(_HARMLESS_ARGUMENTS.values()).split()),
    *(f"environment.{name}" for name in _HARMLESS_VARIABLES.split()),
    *(f"pool.{name}" for name in _HARMLESS_IN_POOLS.split()),
    *(f"*.{name}" for name in ("_name_or_path", "_commit_hash", "transformers_version")),
]
# What differs with the number of ranks, and does not change a head's part of a page.
_OF_RANKS = """
    arguments.tp_size pool.head_num pool.size_per_token pool.token_stride_size pool.layout_dim
    pool.element_dim pool.row_dim pool.v_row_dim
"""


def namespace(storage: HiCacheStorageConfig, host: Any) -> Namespace:
    """The same on every rank. `model_name` holds the served name, the page format and the dtype."""
    scales = argument("quantization_param_path")
    own = _list(
        "server's",
        kvpact=EDITION,
        sglang=sglang.__version__,
        arguments=get_context().resolved_server_args_dict(),
        environment={
            name: value
            for name, value in os.environ.items()
            if name.startswith(("SGLANG_", "SGL_")) or name in vars(type(envs))
        },
        kv_scales=Path(scales).read_text() if scales else None,
        device=_device_name(),
        pool=_describe_pool(host),
        # Releases without this line let a client store the base model's pages as an adapter's.
        **{"closes_extra_keys": True} if argument("enable_lora") or argument("lora_paths") else {},
    )
    digests, shown = zip(*gather((digest_settings(own), shown_settings(own))), strict=True)
    layout = digest(*(dict.fromkeys(digests) if sizes.heads() else digests)).hex()
    log.info("kvpact: this replica's settings have digest %s", layout)
    return Namespace(
        model=storage.model_name,
        dtype=str(host.dtype),
        revision=argument("revision") or "",
        layout=f"sglang-{layout}",
        layout_parts=join_ranks(shown),
    )


def describe_device(pool: Any) -> str:
    """The hardware and the device's pool, whose layout a page keeps when it goes to the host."""
    return digest_settings(_list("device's", device=_device_name(), pool=_describe_pool(pool)))


def _device_name() -> str:
    module = torch.get_device_module(argument("device"))
    return str(module.get_device_name() if hasattr(module, "get_device_name") else module.__name__)


def fingerprint_runners(runners: list[tuple[str, Any]], device: str) -> bytes:
    """All that one rank has loaded: each model with its code, configuration and LoRA adapters."""
    if argument("kt_weight_path"):
        return share_nothing("the experts that KTransformers keeps", log)
    if argument("load_format") == "expert_pack" or any(
        _pages_from_disk(r.model) for _, r in runners
    ):
        return share_nothing("the experts that are kept on disk", log)
    if any(_rotates_by_batch(runner) for _, runner in runners):
        log.warning(
            "kvpact shares no pages, since this model's rope goes by the longest request of a "
            "batch. With longrope, a --context-length within the original length avoids that"
        )
        return os.urandom(FINGERPRINT_BYTES)
    parts: list[bytes | str] = [device]
    heads, model = sizes.heads(), runners[0][1].model
    for role, runner in runners:
        if not (heads and runner.model is model):
            parts += [role, fingerprint_rank(weights_of(runner.model, declared_harmless()))]
        parts.append(digest_code(runner.model))
        parts.append(digest_settings(_list("model's", model=runner.model_config.hf_config)))
        # An adapter given at launch is known to page hashes by its name and path alone. One that is
        # loaded later gets a random id.
        loaded = runner.lora_manager.loras if runner.lora_manager else {}
        for lora_id in sorted({ref.lora_id for ref in argument("lora_paths") or ()} & set(loaded)):
            adapter = loaded[lora_id]
            parts += [lora_id, repr(adapter.scaling), fingerprint_rank(_lora_weights(adapter))]
    rest = digest(*parts, size=FINGERPRINT_BYTES)
    if heads is None:
        return rest
    return heads.fingerprint(model, weights_of(model, declared_harmless()), rest, log)


def check_division(runners: list[tuple[str, Any]]) -> None:
    """Every rank calls it."""
    heads, model = sizes.heads(), runners[0][1].model
    if heads and (
        names := heads.find_unmapped(model, weights_of(model, declared_harmless()), gather)
    ):
        raise sizes.cannot_map(f"the weight {names[0]}, which ranks divide in an unknown way")


def _rotates_by_batch(runner: Any) -> bool:
    """If so, a page depends on later tokens and on other requests, which its hash leaves out."""
    return any(
        layer.original_max_position_embeddings < runner.model_config.context_len
        if isinstance(layer, Phi3LongRoPEScaledRotaryEmbedding)
        else getattr(layer, "rope_type", None) in ("dynamic", "longrope")  # as in transformers
        for layer in runner.model.modules()
    )


def _pages_from_disk(model: torch.nn.Module) -> bool:
    methods = (getattr(layer, "quant_method", None) for layer in model.modules())
    return any(isinstance(getattr(each, "store", None), TieredExpertStore) for each in methods)


def _lora_weights(adapter: Any) -> Iterator[tuple[str, torch.Tensor]]:
    yield from adapter.embedding_layers.items()
    for index, layer in enumerate(adapter.layers):
        yield from ((f"{index}.{name}", tensor) for name, tensor in layer.weights.items())


def _describe_pool(pool: Any) -> dict[str, Any]:
    plain = {k: v for k, v in vars(pool).items() if isinstance(v, int | str | torch.dtype)}
    return plain | {"type": type(pool)}


def _list(subject: str, /, **settings: object) -> dict[str, str]:
    of_ranks = _OF_RANKS.split() if sizes.heads() else ()
    listed = list_settings(settings, [*_HARMLESS, *of_ranks, *declared_harmless()])
    save_settings(subject, listed, log)
    return listed
