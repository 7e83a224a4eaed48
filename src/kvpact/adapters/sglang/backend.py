"""SGLang's HiCacheStorage calls, each as one kvpact operation.

SGLang calls from its own storage threads, never from the scheduler's, and each call waits for
its verdict. It gives no operation ids, so the ranks' calls are paired by kind and keys.
"""

import contextlib
import logging
import secrets
import threading
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorage, HiCacheStorageConfig
from sglang.srt.runtime_context import get_parallel

from kvpact import Executor, GenerationError, HostPool, Submission
from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.sglang import config, hooks, identity, pool
from kvpact.adapters.sglang.ranks import gather
from kvpact.adapters.sglang.weights import Version
from kvpact.sizes import MAX_KEYS

READY_TIMEOUT_S = 10.0
SWITCH_TIMEOUT_S = 2.0

log = logging.getLogger(__name__)


class KvpactStorage(HiCacheStorage):
    """One rank's backend. A page is a block, and this rank's part of it is a slice."""

    # SGLang would have one rank write an MLA page, but a verdict needs every rank's vote.
    requires_rank_local_backup = True

    def __init__(self, storage_config: HiCacheStorageConfig, _unused: object = None) -> None:
        self._options = config.parse_options(storage_config.extra_config)
        config.check_engine(storage_config)
        self._config = storage_config
        self._weights = hooks.watch_weights()
        self._switching = threading.Lock()
        self._executor: Executor | None = None
        self._pool: HostPool | None = None

    @property
    def executor(self) -> Executor:
        """This rank's executor, for its `stats()`."""
        if self._executor is None:
            raise RuntimeError("the kvpact backend is not attached")
        return self._executor

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self._pool = pool.wrap(mem_pool_host)
        self._generation_number = self._weights.number
        self._executor = Executor(
            self._pool,
            store=self._options.store,
            rank=get_parallel().attn_tp_group.rank_in_group,
            exchange=gather,
            listen=config.listen_address(self._options),
            namespace=identity.namespace(self._config, mem_pool_host),
            generation=self._weights.generation,
            peer_timeout_s=self._options.peer_timeout_s,
        )
        try:
            self._executor.wait_ready(READY_TIMEOUT_S)
        except TimeoutError as cause:
            log.warning("kvpact is not ready, so pages are recomputed until it is: %s", cause)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        if host_pool is not self.mem_pool_host:
            raise ValueError(
                f"kvpact stores KV pages only, and this setup also keeps a {host_pool_name!s} "
                "pool (sliding-window, state-space, sparse-index or draft state). "
                "Use another --hicache-storage-backend for it."
            )

    def batch_exists(self, keys: Sequence[str], extra_info: object = None) -> int:
        """Count the leading pages that every rank agrees are stored."""
        for start in range(0, len(keys), MAX_KEYS):
            found = self._lookup(keys[start : start + MAX_KEYS])
            if False in found:
                return start + found.index(False)
        return len(keys)

    def batch_get_v1(
        self, keys: Sequence[str], host_indices: torch.Tensor, extra_info: object = None
    ) -> list[bool]:
        slots = pool.slots(host_indices, self.mem_pool_host.page_size)
        return self._run(keys, lambda blocks, _: self.executor.reload(None, blocks, slots))

    def batch_set_v1(
        self, keys: Sequence[str], host_indices: torch.Tensor, extra_info: object = None
    ) -> list[bool]:
        slots = pool.slots(host_indices, self.mem_pool_host.page_size)
        return self._run(
            keys,
            lambda blocks, generation: self.executor.offload(
                None, blocks, slots, if_absent=True, generation=generation
            ),
        )

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def clear(self) -> None:
        """Stop serving what is stored. Other replicas share the store, so nothing is deleted."""
        self._weights.hide_stored_pages(gather(secrets.token_bytes(16))[0])

    def close(self) -> None:
        if self._executor is not None:
            self._executor.close()
        if self._pool is not None:
            self._pool.close()
        self._executor = self._pool = None

    def _copying_call(self, *args: object, **kwargs: object) -> NoReturn:
        raise NotImplementedError('kvpact moves pages in place: set "interface_v1": 1')

    get = set = batch_get = batch_set = _copying_call

    def _lookup(self, keys: Sequence[str]) -> list[bool]:
        return self._run(keys, lambda blocks, _: self.executor.lookup(None, blocks))

    def _run(
        self, keys: Sequence[str], submit: Callable[[list[bytes], str], Submission]
    ) -> list[bool]:
        """Wait for one operation. It counts only if the weights stayed the same throughout."""
        version = self._weights.current
        if keys and version is not None and self._switch_to(version):
            submission = submit(
                keys_under(version.fingerprint, map(bytes.fromhex, keys)), version.generation
            )
            with contextlib.suppress(GenerationError):  # another thread switched meanwhile
                done = submission.result()
                if self._weights.current == version:
                    return list(done.ok)
        return [False] * len(keys)

    def _switch_to(self, version: Version) -> bool:
        """Follow the weights. This runs in a storage thread, so the scheduler never waits."""
        with self._switching:
            if version.number > self._generation_number:
                try:
                    self.executor.switch_generation(version.generation, SWITCH_TIMEOUT_S)
                except TimeoutError as cause:
                    log.warning("kvpact will try again to switch generation: %s", cause)
                    return False
                self._generation_number = version.number
            return version.number == self._generation_number
