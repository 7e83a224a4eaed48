"""The namespace of an engine: all of its resolved configuration, but for what is harmless."""

import dataclasses
import importlib.metadata
import logging
import os
from pathlib import Path
from typing import Any

import torch
import vllm
from huggingface_hub import ResolvedRevision
from vllm import envs
from vllm.config import ModelConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.platforms import current_platform
from vllm.transformers_utils.repo_utils import get_hf_file_bytes

from kvpact import Namespace
from kvpact.adapters.identity import (
    EDITION,
    digest_settings,
    join_ranks,
    list_settings,
    save_settings,
    shown_settings,
)
from kvpact.adapters.vllm.settings import Settings, has_draft_model
from kvpact.adapters.vllm.sizes import length_that_counts
from kvpact.adapters.vllm.stages import leaks_adapters, steps_to_skip
from kvpact.keys.identity import digest

logger = logging.getLogger("vllm.kvpact")

# By why they are harmless. Like the mix of a batch, some may change how sums are rounded.
_HARMLESS = {
    "where the weights came from: the namespace and the fingerprint cover that": """
        *load_config weight_transfer_config model_share_config offload_config
        model_config.{model,model_weights,revision,_hf_config_revision,hf_config_path,hf_token}
        speculative_config.{model,revision,target_*}
        model_config.{config_format,seed} *._name_or_path *._commit_hash *.transformers_version
    """,
    "what happens before the tokens are hashed, or after the logits": """
        structured_outputs_config reasoning_config watermark_config
        model_config.{tokenizer*,skip_tokenizer_init,served_model_name,allowed_*,renderer_*}
        model_config.{*generation_config,max_logprobs,logprobs_mode,logits_processors}
        environment.{*_BAD_WORDS*,VLLM_MAX_STOP_*,VLLM_MAX_N_*,VLLM_MAX_COMPLETION_*,*_DOWNLOAD_*}
        environment.{*_API,*_API_STORE,*_TOOL_*,*_HARMONY_*,*_OUTLINES_*,*XGRAMMAR_*,*_START_DATE}
        model_config.multimodal_config.{limit_per_prompt,mm_processor_cache_*,mm_shm_*}
    """,
    "when work runs, and how it is compiled": """
        scheduler_config compilation_config optimization_level performance_mode
        kernel_config.*_warmup environment.{*_WARMUP,*_COMPILE_CACHE*,*_COMPILE_ON_ONE_RANK}
        model_config.enforce_eager parallel_config.disable_nccl_for_dp_synchronization
    """,
    "how much memory there is": """
        cache_config.{gpu_memory_utilization,num_?pu_blocks*,kv_cache_memory_bytes}
        cache_config.{kv_cache_size_tokens,kv_cache_max_concurrency,user_specified_*}
        model_config.{enable_sleep_mode,sleep_*,enable_cumem_allocator,original_max_model_len}
        lora_config.{max_loras,max_cpu_loras}
    """,
    "where processes run, and how they find each other": """
        instance_id kv_transfer_config ec_transfer_config device_config.device
        parallel_config.{rank,node_rank,nnodes,master_*,*data_parallel_*,_coord_store_port}
        parallel_config.{_api_process_*,ray_*,placement_group,distributed_executor_backend}
        parallel_config.{*numa_bind*,assigned_physical_gpu_ids,*_timeout_seconds}
        parallel_config.max_parallel_loading_workers
        environment.{*_PORT,*_HOST,*_HOSTNAME,*_IP,*_DIR,*_PATH,*_TIMEOUT*,VLLM_DP_*,*RAY_*}
        environment.{*_NIC_*,*_PROCESS_NAME_PREFIX,VLLM_MOONCAKE_*,VLLM_MQ_*,VLLM_MSGPACK_*}
        environment.{VLLM_CPU_OMP_THREADS_BIND,VLLM_CPU_NUM_OF_RESERVED_CPU}
    """,
    "how vLLM was built and packed: its version, and the commit of a build, still count": """
        environment.{VLLM_IMAGE_TAG,VLLM_BUILD_PIPELINE,VLLM_BUILD_URL,VLLM_DOCKER_BUILD_CONTEXT}
        environment.{CMAKE_BUILD_TYPE,NVCC_THREADS,VERBOSE,CUDA_HOME,*_PRECOMPILED*}
    """,
    "what is reported": """
        observability_config logging_config profiler_config watchdog_config shutdown_timeout
        kv_events_config ec_events_config
        environment.{VLLM_USAGE_SOURCE,VLLM_CONFIGURE_LOGGING,VLLM_LOG_*,*_LOG_LOGO}
        environment.{*_DEBUG,VLLM_DEBUG_*,*_FOR_PROFILING,VLLM_TRACE_FUNCTION,VLLM_KV_EVENTS_*}
    """,
}
# What differs with the number of ranks, and does not change a head's part of a block.
_OF_RANKS = [
    f"parallel_config.{name}"
    for name in ("tensor_parallel_size", "world_size", "disable_custom_all_reduce")
]
# They say how media become tokens. vLLM's configuration holds only the part on images.
_DECODERS = "VLLM_MEDIA_CONNECTOR", "VLLM_VIDEO_LOADER_BACKEND"
_PROCESSOR_FILES = (
    "audio_tokenizer_config.json",
    "preprocessor_config.json",
    "processor_config.json",
    "tekken.json",
    "video_preprocessor_config.json",
)


def describe_rank(config: VllmConfig) -> dict[str, Any]:
    """The hardware and the kernels, which pack a block as suits the device."""
    on_cpu = current_platform.is_cpu()
    device = (
        torch.backends.cpu.get_cpu_capability() if on_cpu else current_platform.get_device_name()
    )
    backends = [backend.full_cls_name() for backend in get_current_attn_backends(config)]
    return {"device": device, "attention_backends": backends}


def namespace_of(config: VllmConfig, settings: Settings, rank: object) -> Namespace:
    """One rank's share of the identity. `rank` describes its device and its cache."""
    everything = vars(config) | {
        "kvpact": EDITION,
        "vllm": vllm.__version__,
        "model_files": _describe_files(config.model_config),
        # vLLM's variables, less addresses and secrets, and the seed of its block hashes.
        "environment": envs.compile_factors() | {"PYTHONHASHSEED": os.getenv("PYTHONHASHSEED")},
        "rank": rank,
        # A draft model's layers are part of each block.
        "speculative_config": config.speculative_config if has_draft_model(config) else None,
    }
    if steps := steps_to_skip(config):  # releases without this line stored such stages' mistakes
        everything["steps_to_skip"] = steps
    if leaks_adapters(config):  # likewise
        everything["leaks_adapters"] = True
    of_ranks = _OF_RANKS if settings.cuts_by_head else ()
    listed = list_settings(everything, [*_harmless_paths(), *of_ranks, *settings.harmless])
    if settings.share_across and "model_config.max_model_len" in listed:
        listed["model_config.max_model_len"] = repr(length_that_counts(config.model_config))
    save_settings("engine's", listed, logger)
    model = config.model_config
    commit = (
        model.revision.resolved if isinstance(model.revision, ResolvedRevision) else model.revision
    )
    return Namespace(
        model=settings.model_name or model.model,
        dtype=str(model.dtype).removeprefix("torch."),
        revision="" if settings.model_name else commit or "",
        layout=digest_settings(listed),
        layout_parts=shown_settings(listed),
    )


def namespace_of_replica(ranks: list[Namespace]) -> Namespace:
    """The same on every rank, although their devices and caches may differ."""
    layout = digest(*(field for rank in ranks for field in rank.fields())).hex()
    logger.info("kvpact: this replica's settings have digest %s", layout)
    parts = join_ranks([rank.layout_parts for rank in ranks])
    return dataclasses.replace(ranks[0], layout=f"vllm-{layout}", layout_parts=parts)


def _describe_files(model: ModelConfig) -> dict[str, str]:
    """What shapes a block, and is neither in vLLM's configuration nor among the weights."""
    names = list(_PROCESSOR_FILES) if model.is_multimodal_model else []
    if model.trust_remote_code:  # on a hub, `code_revision` and the commit name the code
        names += [file.name for file in Path(model.model).glob("*.py")]
    files = {name: get_hf_file_bytes(name, model.model, model.revision) for name in names}
    described = {name: digest(data).hex() for name, data in files.items() if data is not None}
    if model.is_multimodal_model or model.using_transformers_backend():
        described["transformers"] = importlib.metadata.version("transformers")
    if model.is_multimodal_model:  # vLLM hashes media before these decode them
        described |= {name: os.environ[name] for name in _DECODERS if name in os.environ}
    return described


def _harmless_paths() -> list[str]:
    """Expand `a.{b,c}` to `a.b` and `a.c`. What is harmless of a model is of its draft too."""
    paths = []
    for word in " ".join(_HARMLESS.values()).split():
        stem, _, endings = word.removesuffix("}").partition("{")
        paths += [stem + ending for ending in endings.split(",")]
    own = [path for path in paths if path.startswith(("model_config", "parallel_config"))]
    return paths + [f"speculative_config.draft_{path}" for path in own]
