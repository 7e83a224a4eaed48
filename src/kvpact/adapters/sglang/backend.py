"""SGLang's HiCacheStorage calls, as kvpact operations.

SGLang calls from its own storage threads, never from the scheduler's, and each call waits for
its verdict. It gives no operation ids, so calls have labels: see `hooks.name_attempts`.
"""

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NoReturn, TypeAlias, TypeVar

import torch
from msgspec.structs import replace
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
)
from sglang.srt.runtime_context import get_parallel

from kvpact import Executor, GenerationError, HostPool, ReplicaError
from kvpact.adapters.deadlines import ANSWER_S, Deadlines
from kvpact.adapters.recipes import Publisher, SglangRecipe
from kvpact.adapters.sglang import config, hooks, identity, pool, sizes
from kvpact.adapters.sglang.amendments import Amendments
from kvpact.adapters.sglang.outlasting import Outlasting
from kvpact.adapters.sglang.pages import StoredPages, Stretch
from kvpact.adapters.sglang.ranks import gather
from kvpact.adapters.sglang.terms import watch_requests
from kvpact.adapters.sglang.waits import Waits
from kvpact.adapters.sglang.weights import Version
from kvpact.adapters.startup import await_store, metrics_address
from kvpact.adapters.terms import EngineTerms, RareWarning, ServerTerms
from kvpact.client.names import NameUsedError

BACKUP_SWITCH_S = 2.0  # no request waits for a backup, so it may wait this long for a switch

Answer = TypeVar("Answer")
ExtraInfo: TypeAlias = "HiCacheStorageExtraInfo | None"

log = logging.getLogger(__name__)


class KvpactStorage(HiCacheStorage):
    """One rank's backend. A page is a block, and this rank's part of it is a slice."""

    # SGLang would have one rank write an MLA page, but a verdict needs every rank's vote.
    # Only one copy is stored all the same.
    requires_rank_local_backup = True

    def __init__(self, storage_config: HiCacheStorageConfig, _unused: object = None) -> None:
        self._options = config.parse_options(storage_config.extra_config)
        config.check_engine(storage_config)
        self._config = storage_config
        self._watcher = hooks.watch_weights()
        self._weights = self._watcher.weights
        hooks.configure_prefetches()
        hooks.name_attempts()
        self._terms = watch_requests()
        self._terms.of_server = ServerTerms(
            **self._options.as_arguments(), require_tenant=self._options.require_tenant
        )
        self._deadlines = Deadlines(self._options.deadline_margin_s)
        self._publisher = Publisher(self._options.recipe_file, log)
        self._published: Version | None = None
        self.outlasting = Outlasting()
        self._warn_of_unseen_update = RareWarning(
            log, "kvpact stores nothing until /flush_cache: the weights have been written to"
        )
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
        if heads := sizes.heads():
            sizes.check_pool(self._config, mem_pool_host, heads)
        self._pool = pool.wrap(mem_pool_host, by_head=bool(heads))
        self._generation_number = self._weights.number
        self._executor = Executor(
            self._pool,
            store=self._options.store,
            rank=get_parallel().attn_tp_group.rank_in_group,
            shard=None if heads else config.shard(self._config, mem_pool_host),
            shards=heads.shards if heads else None,
            exchange=gather,
            listen=config.listen_address(self._options),
            namespace=identity.namespace(self._config, mem_pool_host),
            generation=self._weights.generations[-1],
            peer_timeout_s=self._options.peer_timeout_s,
            metrics=metrics_address(
                self._options.metrics_host,
                self._options.metrics_port,
                config.worker_number(),
                gather,
            ),
        )
        waits = Waits(self._executor, self._options.peer_timeout_s)
        self._pages = StoredPages(
            self._executor,
            waits,
            self._deadlines,
            mem_pool_host.page_size,
            lambda: self._weights.current,
            self.outlasting,
        )
        switch_to = partial(self._switch_to, timeout_s=BACKUP_SWITCH_S)
        self._amendments = Amendments(self._executor, self._options, switch_to)
        await_store(self._executor, log)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        if host_pool is not self.mem_pool_host:
            raise ValueError(
                f"kvpact stores KV pages only, and this setup also keeps a {host_pool_name!s} "
                "pool (sliding-window, state-space, sparse-index or draft state). "
                "Use another --hicache-storage-backend for it."
            )

    @property
    def has_expiry(self) -> bool:
        return self._options.expire_s is not None

    def note_recompute_cost(self, seconds_per_token: float) -> None:
        self._deadlines.seconds_per_token, self._deadlines.is_speed_known = seconds_per_token, True

    def batch_exists(self, keys: Sequence[str], extra_info: ExtraInfo = None) -> int:
        """Count the leading pages that every rank agrees are stored."""
        queued_at = float(_note(extra_info, "queued_at") or "inf")
        count = partial(self._pages.count, attempt=_attempt(extra_info), queued_at=queued_at)
        return self._run(keys, extra_info, 0, count)

    def batch_get_v1(
        self, keys: Sequence[str], host_indices: torch.Tensor, extra_info: ExtraInfo = None
    ) -> list[bool]:
        slots = pool.slots(host_indices, self.mem_pool_host.page_size)
        read = partial(self._pages.read, slots=slots, attempt=_attempt(extra_info))
        return self._run(keys, extra_info, [False] * len(keys), read)

    def batch_set_v1(
        self, keys: Sequence[str], host_indices: torch.Tensor, extra_info: ExtraInfo = None
    ) -> list[bool]:
        slots = pool.slots(host_indices, self.mem_pool_host.page_size)
        failed = [False] * len(keys)
        arrived_at = float(_note(extra_info, "arrived_at") or time.monotonic())

        def write(stretch: Stretch) -> list[bool]:
            if _note(extra_info, "generation") not in ("", str(stretch.version.number)):
                return failed
            if self._watcher.samples.check()():
                self._warn_of_unseen_update()
                return failed
            return self._pages.write(stretch, slots, _attempt(extra_info), arrived_at)

        return self._run(keys, extra_info, failed, write, BACKUP_SWITCH_S)

    def amend(self, keys: Sequence[str], terms: EngineTerms, attempt: str) -> None:
        """For the scheduler's thread, so it waits for nothing."""
        if (version := self._weights.current) and self._executor:
            self._amendments.add(version, keys, terms, attempt)

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def clear(self) -> None:
        """Stop serving what is stored. Other replicas share the store, so nothing is deleted."""
        if self._watcher.switching_role:  # SGLang means to free this server's own storage
            return
        log.warning("kvpact shares no pages with other servers until this one has other weights")
        self._weights.hide_stored_pages(gather(secrets.token_bytes(16))[0])

    def close(self) -> None:
        if self._executor is not None:
            self._amendments.close()
            self._executor.close()
        if self._pool is not None:
            self._pool.close()
        self._executor = self._pool = None

    def _copying_call(self, *args: object, **kwargs: object) -> NoReturn:
        raise NotImplementedError('kvpact moves pages in place: set "interface_v1": 1')

    get = set = batch_get = batch_set = _copying_call

    def _run(
        self,
        keys: Sequence[str],
        extra_info: ExtraInfo,
        negative: Answer,
        call: Callable[[Stretch], Answer],
        switch_s: float = ANSWER_S,
    ) -> Answer:
        """The call's answer counts only if the weights were the same before and after it."""
        self._watcher.callers.add(threading.get_ident())
        try:
            version = self._weights.current
            usable = keys and not config.is_decode_server()
            terms = self._terms.of_pages(_note(extra_info, "extra_key"))
            if terms and (retain_s := _note(extra_info, "retain_s")):
                terms = replace(terms, retain_s=float(retain_s))
            if usable and terms and version and self._switch_to(version, switch_s):
                prefix = (extra_info and extra_info.prefix_keys) or ()
                # Another thread may switch meanwhile, and a client may give two requests one id.
                with contextlib.suppress(GenerationError, NameUsedError):
                    answer = call(Stretch(version, prefix, keys, terms))
                    if self._weights.current == version:
                        return answer
            return negative
        finally:
            self._watcher.callers.discard(threading.get_ident())

    def _switch_to(self, version: Version, timeout_s: float) -> bool:
        """Follow the weights. This runs in a storage thread, so the scheduler never waits."""
        if not self._switching.acquire(timeout=timeout_s):
            return False
        try:
            if self._generation_number < version.number:
                # A key carries its weights' fingerprint, so under a name that was used before
                # it means the weights that it meant then.
                self.executor.switch_generation(version.generation, timeout_s, same_weights=True)
                self._generation_number = version.number
            if is_current := version.number == self._generation_number:
                self._publish(version)
            return is_current
        except TimeoutError as cause:
            log.warning("kvpact will try again to switch generation: %s", cause)
            return False
        finally:
            self._switching.release()

    def _publish(self, version: Version) -> None:
        if self.executor.rank == 0 and self._published != version == self._weights.current:
            with contextlib.suppress(ReplicaError):  # the replica has yet to form
                names = self.executor.identity, version.fingerprint.hex()
                self._publisher.publish(SglangRecipe(*names, self.mem_pool_host.page_size))
                self._published = version


def _attempt(extra_info: ExtraInfo) -> str:
    return _note(extra_info, "attempt")


def _note(extra_info: ExtraInfo, name: str) -> str:
    """What the adapter's own hooks have said of the call."""
    value = ((extra_info and extra_info.extra_info) or {}).get(name)
    return "" if value is None else str(value)
