"""How a request's tokens become a chain of blocks, and where those are in vLLM's cache.

vLLM keeps one table of blocks for each group of layers: a single group for most models, and
several when sliding-window and full layers are mixed. A *period* is the fewest tokens that fill
whole blocks in every group. The chain lists the blocks of the first period, group by group, then
those of the next. So one match covers all groups, and a reload can leave out what no window
reaches.
"""

import math
from typing import Any, NamedTuple

from vllm.config import VllmConfig
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.single_type_kv_cache_manager import (
    ChunkedLocalAttentionManager,
    FullAttentionManager,
    SlidingWindowManager,
)
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvpact.adapters.vllm.messages import DROPPED, Page
from kvpact.adapters.vllm.settings import refusal

# In these, a block holds the keys and values of its own tokens, and is never written again.
_SUPPORTED = (FullAttentionManager, SlidingWindowManager, ChunkedLocalAttentionManager)
ROOMY_USAGE = 0.9  # of vLLM's cache, held by running requests


class CachedBlock(NamedTuple):
    """A block that no request may hold any more, with the hash that vLLM had given it."""

    page: Page
    block: Any
    hash: bytes | None

    def is_intact(self) -> bool:
        """A block that was evicted and filled again has another hash object, even if equal."""
        return self.page == DROPPED or (
            self.hash is not None and self.block.block_hash is self.hash
        )


class ChainLayout:
    def __init__(self, cache: KVCacheManager, config: KVCacheConfig, engine: VllmConfig) -> None:
        self._managers = cache.coordinator.single_type_managers
        kinds = [type(manager) for manager in self._managers]
        if not kinds or any(kind not in _SUPPORTED for kind in kinds):
            raise refusal(
                f"This model's cache is kept by {[kind.__name__ for kind in kinds]}. Only full, "
                "sliding-window and chunked attention are supported: serve it without the "
                "connector."
            )
        if len(config.prefix_cacheable_group_ids) != len(kinds):
            raise refusal(
                "Some of this model's layers are left out of prefix caching. Pass "
                "--disable-hybrid-kv-cache-manager, or serve it without the connector."
            )
        # A sliding window's blocks are reloaded only for the end of the prefix, so with such layers
        # vLLM cannot go on from the middle of a reload.
        self.keeps_partial_reloads = kinds == [FullAttentionManager]
        self._all_full = set(kinds) == {FullAttentionManager}  # a window lets go of its blocks
        self._pool = cache.block_pool
        self.period_tokens: int = cache.coordinator.scheduler_block_size
        self._hash_tokens: int = cache.block_pool.hash_block_size
        # A drafter such as EAGLE fills a block from some tokens that follow it too, so the block's
        # name must cover them. If vLLM's hashes do not, a block takes those of a later period.
        ahead: int = engine.num_prefill_lookahead_tokens
        unhashed = max(ahead - getattr(engine, "num_hash_lookahead_tokens", 0), 0)
        self._periods_ahead = math.ceil(unhashed / self.period_tokens)
        self._rewritten_tokens = max(ahead - 1, 0)  # the newest, which it first fills from guesses
        counts = [self.period_tokens // manager.block_size for manager in self._managers]
        # For each block of a period: its group, that group's blocks in a period, and which it is.
        self._period = [
            (group, count, index) for group, count in enumerate(counts) for index in range(count)
        ]
        self._width = len(self._period)
        self._numbers = [number.to_bytes(2) for number in range(self._width)]

    def keeps_free_blocks(self) -> bool:
        """Whether a request that ends now is likely to have all its blocks a step later."""
        return self._all_full and self._pool.get_usage() < ROOMY_USAGE

    def has_window(self, position: int) -> bool:
        """Whether that block of a chain may have left a window, and so have a spare key."""
        group = self._period[position % self._width][0]
        return type(self._managers[group]) is not FullAttentionManager

    def blocks_in(self, tokens: int) -> int:
        """The length of the chain of the whole periods in `tokens`."""
        return tokens // self.period_tokens * self._width

    def tokens_in(self, blocks: int) -> int:
        return blocks // self._width * self.period_tokens

    def hashed_blocks(self, request: Request) -> int:
        """Draft tokens, and those of a step whose output is not in yet, have no hash."""
        periods = len(request.block_hashes) * self._hash_tokens // self.period_tokens
        return max(periods - self._periods_ahead, 0) * self._width

    def filled_blocks(self, request: Request, computed_tokens: int) -> int:
        """The leading blocks that have their name and their final bytes."""
        final_tokens = max(computed_tokens - self._rewritten_tokens, 0)
        return min(self.blocks_in(final_tokens), self.hashed_blocks(request))

    def tokens_to_fill_more(self, blocks: int) -> int:
        """With fewer computed tokens than this, no more than `blocks` blocks are filled."""
        return (blocks // self._width + 1) * self.period_tokens + self._rewritten_tokens

    def hashes(self, request: Request, start: int, stop: int) -> list[bytes]:
        """vLLM's chained hash of each block's period, and the block's number within the period."""
        width, stride = self._width, self.period_tokens // self._hash_tokens
        hashes, ahead, numbers = request.block_hashes, self._periods_ahead, self._numbers
        return [
            hashes[(position // width + 1 + ahead) * stride - 1] + numbers[position % width]
            for position in range(start, stop)
        ]

    def for_recipe(self) -> dict[str, Any]:
        """What `VllmRecipe` needs, to give the same `hashes`."""
        return {
            "block_tokens": self._hash_tokens,
            "period_hashes": self.period_tokens // self._hash_tokens,
            "period_blocks": self._width,
            "periods_ahead": self._periods_ahead,
        }

    def pages(self, request_id: str, start: int, stop: int) -> list[Page]:
        blocks = self._blocks(request_id, start, stop)
        return [DROPPED if block is None else (group, block.block_id) for group, block in blocks]

    def cached_blocks(self, request_id: str, start: int, stop: int) -> list[CachedBlock]:
        cached = []
        for group, block in self._blocks(request_id, start, stop):
            # Of a window's blocks, vLLM may cache only those that a later hit could use.
            has_window = type(self._managers[group]) is not FullAttentionManager
            if block is None or (has_window and block.block_hash is None):
                cached.append(CachedBlock(DROPPED, None, None))
            else:
                cached.append(CachedBlock((group, block.block_id), block, block.block_hash))
        return cached

    def _blocks(self, request_id: str, start: int, stop: int) -> list[tuple[int, Any]]:
        """Each position's group, and vLLM's block, or None if it has left its window."""
        blocks, width, period, managers = [], self._width, self._period, self._managers
        for position in range(start, stop):
            group, count, index = period[position % width]
            index += position // width * count
            table = managers[group].req_to_blocks.get(request_id, ())
            held = index < len(table) and not table[index].is_null
            blocks.append((group, table[index] if held else None))
        return blocks
