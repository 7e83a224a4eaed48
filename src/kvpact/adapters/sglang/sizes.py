"""The `share_across` setting: pages that servers with other numbers of ranks can use too."""

import functools
from typing import Any

from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.runtime_context import get_parallel, process_model_config

from kvpact.adapters.heads import Heads
from kvpact.adapters.sglang.config import options_at_launch


@functools.cache
def heads() -> Heads | None:
    """None unless pages are cut by head."""
    if not options_at_launch().get("share_across"):
        return None
    model, group = process_model_config(), get_parallel().attn_tp_group
    counts = model.num_attention_heads, model.get_total_num_kv_heads()
    return Heads(*counts, group.rank_in_group, group.world_size)


def check_pool(storage: HiCacheStorageConfig, host: Any, own: Heads) -> None:
    quantization, count = process_model_config().quantization, getattr(host, "head_num", None)
    unmapped = {
        "latent attention": storage.is_rank_replicated,
        "context parallelism": storage.dcp_size > 1,
        "data-parallel attention": own.ranks != get_parallel().tp_size,
        f"weights that are quantized as {quantization}": quantization,
        "any --hicache-mem-layout but page_head": host.layout != "page_head",
        f"a pool that has {count} heads and not {len(own.shards)}": count != len(own.shards),
    }
    for what, applies in unmapped.items():
        if applies:
            raise cannot_map(what)


def cannot_map(what: str) -> ValueError:
    return ValueError(
        f'servers with different numbers of ranks cannot share {what}: drop "share_across"'
    )
