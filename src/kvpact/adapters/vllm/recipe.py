"""Tells routers how this server names its blocks."""

import logging
from functools import partial

from vllm.config import VllmConfig
from vllm.v1.core import kv_cache_utils

from kvpact.adapters.recipes import Publisher, VllmRecipe
from kvpact.adapters.vllm.layout import ChainLayout

logger = logging.getLogger("vllm.kvpact")


class ServerRecipe:
    def __init__(self, config: VllmConfig, layout: ChainLayout, path: str | None) -> None:
        self._publisher = Publisher(path, logger)
        self._published = "", b""
        self._recipe = partial(
            VllmRecipe,
            algorithm=config.cache_config.prefix_caching_hash_algo,
            tokens_ahead=getattr(config, "num_hash_lookahead_tokens", 0),
            **layout.for_recipe(),
        )

    def follow(self, new_identity: str, fingerprint: bytes) -> None:
        """After each step. `new_identity` is empty unless a worker has reported one."""
        identity = new_identity or self._published[0]
        if (identity, fingerprint) != self._published:
            self._published = identity, fingerprint
            if identity and fingerprint:
                root = kv_cache_utils.NONE_HASH.hex()  # which vLLM sets after making its scheduler
                recipe = self._recipe(identity=identity, weights=fingerprint.hex(), root=root)
                self._publisher.publish(recipe)
