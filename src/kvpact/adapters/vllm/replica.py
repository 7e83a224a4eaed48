"""Start a worker's executor. The ranks find each other through vLLM's own process groups."""

import logging
import math
from itertools import groupby
from typing import Any

import torch.distributed
from vllm.config import VllmConfig
from vllm.distributed.parallel_state import GroupCoordinator, get_pp_group, get_tp_group
from vllm.utils.network_utils import get_ip, join_host_port
from vllm.v1.kv_cache_interface import KVCacheConfig

from kvpact import Executor
from kvpact.adapters.heads import Heads
from kvpact.adapters.startup import await_store, metrics_address
from kvpact.adapters.vllm.identity import describe_rank, namespace_of, namespace_of_replica
from kvpact.adapters.vllm.operations import MAX_MATCH_BLOCKS
from kvpact.adapters.vllm.pages import Pages
from kvpact.adapters.vllm.settings import Settings, has_draft_model

logger = logging.getLogger("vllm.kvpact")


def join_replica(
    config: VllmConfig, settings: Settings, pages: Pages, equal_ranks: int, heads: Heads | None
) -> Executor:
    """With `heads`, a block has a shard for each head, and not for each set of equal ranks."""
    tensor, pipeline = get_tp_group(), get_pp_group()
    rank = pipeline.rank_in_group * tensor.world_size + tensor.rank_in_group
    parallel = config.parallel_config
    worker = parallel.data_parallel_index * parallel.world_size + rank
    host = "127.0.0.1" if len(set(_from_all_ranks(get_ip()))) == 1 else get_ip()
    namespace = namespace_of(config, settings, describe_rank(config) | {"pages": pages.describe()})
    namespaces = _from_all_ranks(namespace)
    executor = Executor(
        pages.pool,
        store=settings.store,
        rank=rank,
        shard=None if heads else rank // equal_ranks,
        shards=heads.shards if heads else None,
        exchange=_from_all_ranks,
        listen=join_host_port(host, 0),
        namespace=namespace_of_replica(
            [each for each, _ in groupby(namespaces)] if heads else namespaces
        ),
        generation=settings.generation,
        peer_timeout_s=settings.peer_timeout_s,
        max_queued_blocks=max(pages.pool.slots, MAX_MATCH_BLOCKS),
        metrics=metrics_address(
            settings.metrics_host, settings.metrics_port, worker, _from_all_ranks
        ),
    )
    await_store(executor, logger)
    return executor


def count_equal_ranks(config: VllmConfig, cache: KVCacheConfig) -> int:
    """How many consecutive tensor-parallel ranks compute the same slice of every block.

    A count that is too high costs offloads and never an answer, since the ranks compare checksums.
    """
    ranks = config.parallel_config.tensor_parallel_size
    equal = _count_equal_ranks(config.model_config, ranks, cache)
    if has_draft_model(config):
        draft = config.speculative_config.draft_model_config
        equal = math.gcd(equal, _count_equal_ranks(draft, ranks, cache))
    return equal


def _count_equal_ranks(model: Any, ranks: int, cache: KVCacheConfig) -> int:
    heads = model.get_total_num_kv_heads()
    # Quantizing at load gives each rank a scale of its own, which takes in its query heads.
    scaled_by_rank = model.quantization and not model.model_arch_config.quantization_config
    if model.use_mla or scaled_by_rank or not heads or ranks % heads:
        return int(cache.kv_tp_replicas)  # vLLM counts them only for latent attention
    return int(ranks // heads)


def host_for_scheduler(config: VllmConfig) -> str:
    """Where the scheduler can reach this worker."""
    parallel = config.parallel_config
    together = parallel.nnodes == 1 and parallel.distributed_executor_backend in ("uni", "mp")
    return "127.0.0.1" if together else str(get_ip())


def gather(value: Any, group: GroupCoordinator) -> list[Any]:
    values: list[Any] = [None] * group.world_size
    torch.distributed.all_gather_object(values, value, group=group.cpu_group)
    return values


def _from_all_ranks(value: Any) -> list[Any]:
    """Every rank's value, in rank order. Data-parallel engines are separate replicas."""
    stages = gather(gather(value, get_tp_group()), get_pp_group())
    return [item for stage in stages for item in stage]
