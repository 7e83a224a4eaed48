"""The connector's settings, and the engine configurations that it refuses."""

from collections.abc import Iterator
from typing import Annotated, Any, Literal

import msgspec
from vllm import envs
from vllm.config import VllmConfig

from kvpact.adapters.deadlines import DEFAULT_MARGIN_S, Margin
from kvpact.adapters.startup import Port
from kvpact.adapters.terms import ServerTerms
from kvpact.sizes import parse_size

Name = Annotated[str, msgspec.Meta(pattern=r"\S")]

_EXAMPLE = '{"store": "HOST:PORT,HOST:PORT", "generation": "a-name-for-these-weights"}'
_DRAFTLESS_SPECULATION = ("ngram", "ngram_gpu", "suffix")


class Settings(ServerTerms, frozen=True):
    """What `kv_connector_extra_config` may hold. docs/vllm.md describes each field."""

    store: Name
    generation: Name
    # Lets servers share that load one model from different paths. Off, since a path is the only
    # name that is known to fit. Set it if your paths differ. See journal/defaults.md.
    model_name: Name | None = None
    pool_size: str | int = "1GiB"
    peer_timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    deadline_margin_s: Margin = DEFAULT_MARGIN_S
    metrics_host: Name = "127.0.0.1"
    # Shows hits, refusals and sick nodes. Off, since any fixed port may be taken. Set it in
    # production. See journal/defaults.md.
    metrics_port: Port | None = None
    # Each weight version becomes a generation, which can be retired by itself. Off, since two jobs
    # may both count from 1. Turn it on if versions are unique. See journal/vllm.md.
    follow_weight_version: bool = False
    # LoRA requests use the store. Off, since vLLM may read an adapter's files again at any time.
    # Turn it on if yours never do. See journal/vllm.md.
    immutable_adapters: bool = False
    # Servers that differ in these settings share blocks. Empty, since a wrong entry gives wrong
    # answers. Add one that cannot change a block's bytes. See journal/engine-identity.md.
    harmless: tuple[Name, ...] = ()
    # Lets a router hash prompts as this server does. Off, since only you know where routers can
    # read a file. Set it if they ask what is stored. See journal/routers.md.
    recipe_file: Name | None = None
    # Servers of different sizes share blocks. Off, since they round differently, and some models
    # cannot be cut by head. Set it if your pools differ in size. See journal/shards.md.
    share_across: tuple[Literal["tensor_parallel_size", "max_model_len"], ...] = ()
    prefill_wait_s: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 10.0
    prefill_retain_s: Annotated[float, msgspec.Meta(ge=1, le=3600)] = 15.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.pool_bytes <= 0:
            raise ValueError('pool_size must be a positive size, such as "1GiB"')

    @property
    def cuts_by_head(self) -> bool:
        return "tensor_parallel_size" in self.share_across

    @property
    def pool_bytes(self) -> int:
        return parse_size(str(self.pool_size))


def read_settings(config: VllmConfig) -> Settings:
    """Return the settings, or raise one ValueError that lists every problem with its fix."""
    problems = list(_engine_problems(config))
    try:
        settings = msgspec.convert(config.kv_transfer_config.kv_connector_extra_config, Settings)
    except msgspec.ValidationError as error:
        problems.append(
            f"kv_connector_extra_config: {error}. The least it needs is {_EXAMPLE}; "
            f"its fields are {', '.join(Settings.__struct_fields__)}."
        )
    if problems:
        raise refusal(*problems)
    return settings


def has_draft_model(config: VllmConfig) -> bool:
    speculation = config.speculative_config
    return speculation is not None and speculation.method not in _DRAFTLESS_SPECULATION


def has_divided_experts(config: VllmConfig) -> bool:
    """Whether this engine computes with weights that other data-parallel engines hold."""
    return bool(config.parallel_config.data_parallel_size > 1 and config.model_config.is_moe)


def check_scheduler(scheduler: Any) -> None:
    """Only the scheduler knows this, since MultiConnector hides its own settings from ours."""
    # With statistics, the API server loads the connector by itself.
    if (
        not getattr(scheduler, "log_stats", False)
        and envs.VLLM_PLUGINS is not None
        and "kvpact" not in envs.VLLM_PLUGINS
    ):
        raise refusal("Its plugin reads each request's tenant. Add kvpact to VLLM_PLUGINS.")
    if not scheduler.recompute_kv_load_failures:
        raise refusal(
            "A block evicted between match and reload would fail its request. "
            'Add "kv_load_failure_policy": "recompute" to --kv-transfer-config.'
        )


def refusal(*problems: str) -> ValueError:
    return ValueError("\n- ".join(["kvpact cannot run in this configuration:", *problems]))


def _engine_problems(config: VllmConfig) -> Iterator[str]:
    cache, parallel = config.cache_config, config.parallel_config
    if not cache.prefix_caching_hash_algo.startswith("sha256"):
        yield (
            f"With {cache.prefix_caching_hash_algo} a crafted prompt can take another's key. "
            "Pass --prefix-caching-hash-algo sha256."
        )
    if not cache.enable_prefix_caching:
        yield (
            "Without prefix caching, vLLM's block hashes need not identify a block's content. "
            "Pass --enable-prefix-caching, or drop the connector if the model does not allow it."
        )
    if cache.prefix_match_unit not in (None, cache.block_size):
        yield "Block hashes must cover whole blocks. Remove --prefix-match-unit."
    if parallel.decode_context_parallel_size > 1 or parallel.prefill_context_parallel_size > 1:
        yield (
            "Context parallelism is not supported. Set --decode-context-parallel-size and "
            "--prefill-context-parallel-size to 1."
        )
    if envs.VLLM_USE_RUST_FRONTEND is not False:
        yield (
            "kvpact cannot read a request's tenant in the Rust frontend. "
            "Set VLLM_USE_RUST_FRONTEND=0."
        )
    if parallel.distributed_executor_backend == "external_launcher":
        yield (
            "With external_launcher each rank has its own scheduler, and they would fall out of "
            "step. Pass --distributed-executor-backend mp."
        )
