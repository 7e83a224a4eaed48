"""Sees what SGLang does not tell a backend: its model, its updates, its flushes and its chains.

Some of SGLang's methods are wrapped once a process, before the scheduler binds them to requests.
The wrappers outlive a detach, so a later attach misses nothing. All of this runs on the
scheduler's thread. Ranks swap values only while they handle one request, which all of them do at
the same step.
"""

import functools
import importlib
import logging
import os
import time
from collections.abc import Callable
from typing import Any

from sglang.srt.managers import mm_schedule
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.managers.req import Req
from sglang.srt.managers.scheduler_components.flush_wrapper import SchedulerFlushWrapper
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.mem_cache.base_prefix_cache import CacheRequestOutcome
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller
from sglang.srt.mem_cache.unified_cache.storage_attachment import StorageAttachment
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.runtime_context import get_context, get_parallel, is_control_broadcast_local

from kvpact.adapters.fingerprint import fingerprint_replica
from kvpact.adapters.heads import join_pieces
from kvpact.adapters.samples import WeightSamples
from kvpact.adapters.sglang import config, identity, sizes
from kvpact.adapters.sglang.ranks import gather
from kvpact.adapters.sglang.weights import WeightVersions
from kvpact.adapters.wrapping import wrap

# The methods of SGLang's weight updater that can change the weights, or move them out of memory.
UPDATE_METHODS = (
    "begin_weight_update",
    "check_weights",
    "end_weight_update",
    "plugin_weight_update",
    "release_memory_occupation",
    "resume_memory_occupation",
    "update_weights_from_disk",
    "update_weights_from_distributed",
    "update_weights_from_ipc",
    "update_weights_from_tensor",
)
READ_ONLY_CHECKS = ("checksum", "compare", "raw_checksum", "snapshot")
ARRIVAL = "kvpact arrival"  # an argument that is drawn for each request at the server's entrance
ERROR = "kvpact_error"  # among the scheduler's outputs, on its way to the entrance
DRAIN_S = 10.0  # for SGLang to end its transfers, once the backend has answered them

log = logging.getLogger(__name__)


@functools.cache
def watch_weights() -> "Watcher":
    watcher = Watcher(WeightVersions(config.weights_at_launch()))
    config.options_at_launch()
    wrap(SchedulerWeightUpdaterManager, "__post_init__", watcher.launch)
    for name in UPDATE_METHODS:
        wrap(SchedulerWeightUpdaterManager, name, watcher.update)
    wrap(SchedulerFlushWrapper, "handle", watcher.request_flush)
    wrap(SchedulerFlushWrapper, "check_pending", watcher.continue_flush)
    wrap(HiCacheController, "reset", watcher.flush)
    wrap(StorageAttachment, "apply_runtime_config", watcher.attach)
    wrap(type(get_context()), "override", watcher.override)
    if config.argument("enable_pd_role_switch"):
        role_switch = importlib.import_module("sglang.srt.disaggregation.role_switch")
        wrap(role_switch, "_release_prefix_cache_for_role_switch", watcher.switch_role)
    return watcher


@functools.cache
def configure_prefetches() -> None:
    """A match needs its chain from the first page, and a deadline needs the cost of a token.

    SGLang passes the earlier pages only if asked to, and for a prefetch it leaves out those of the
    last node that it holds. Its timeout for a prefetch says what its operator thinks tokens cost.
    """

    def configure(method: Callable[..., None], attachment: Any, **settings: Any) -> None:
        method(attachment, **settings | {"hicache_storage_pass_prefix_keys": True})
        backend = (cache := attachment._cache).cache_controller.storage_backend
        if hasattr(backend, "note_recompute_cost"):
            backend.note_recompute_cost(settings["prefetch_timeout_per_ki_token"] / 1024)
            if backend.has_expiry:  # only a prefetch learns in time whether pages outlast it
                cache.prefetch_threshold = cache.cache_controller.prefetch_threshold = (
                    cache.page_size
                )

    def list_prefix(method: Callable[[Any, Any], list[str]], cache: Any, node: Any) -> list[str]:
        return [*method(cache, node), *cache.tree_core.get_hash_values(node)]

    wrap(StorageAttachment, "apply_runtime_config", configure)
    wrap(UnifiedRadixCache, "get_prefix_hash_values", list_prefix)


@functools.cache
def name_attempts() -> None:
    """Give each backup and prefetch a name that all ranks share, as `extra_info["attempt"]`.

    A backup has no request, and the same pages may be backed up twice with other bytes. But they
    must have been computed again in between, and so some request has entered SGLang's tree. So an
    attempt is named after the last request that did.

    A prefetch is named after its own request too, and after the number that SGLang has given to
    that request's retry. The ranks' schedulers run in lock step, so each rank has the same.
    """
    latest = retry = ""

    def prepare(method: Callable[..., None], req: Any, *args: Any, **options: Any) -> None:
        nonlocal retry
        retry = f"{req.storage_prefetch_retry_attempts} of {name_of(req)}"
        method(req, *args, **options)

    def enter_tree(method: Callable[..., None], cache: Any, req: Any, **options: Any) -> None:
        nonlocal latest
        latest = f"{name_of(req)} up to {options['up_to']}"
        method(cache, req, **options)

    def create(method: Callable[..., None], operation: Any, *args: Any, **options: Any) -> None:
        method(operation, *args, **options)
        prefetch = f"{operation.handle} retry {retry} " if hasattr(operation, "handle") else ""
        operation.kvpact_attempt = f"{prefetch}after {latest}"

    def describe(method: Callable[..., Any], operation: Any, *args: Any, **options: Any) -> Any:
        since = getattr(operation, "start_time", None)  # of a prefetch
        notes = {"attempt": operation.kvpact_attempt, "queued_at": since}
        return method(operation, *args, **options) | notes

    wrap(Req, "init_next_round_input", prepare)  # the scheduler calls it just before a prefetch
    wrap(UnifiedRadixCache, "_checkpoint_into_tree", enter_tree)
    wrap(hybrid_cache_controller.StorageOperation, "__init__", create)
    wrap(hybrid_cache_controller, "_storage_trace_extra", describe)


def name_of(req: Any) -> str:
    """The same on all ranks, and new even if a client gives the id of an earlier request."""
    return f"{req.cache_request_handle} {req.kvpact_arrival}"


def _end_transfers(cache: Any, callers: set[int]) -> None:
    """SGLang flushes after an update only if no transfer is open, and else goes on serving the old
    weights' pages. The backend is off by now, so each backup soon ends, and this thread must see
    it. A prefetch is open until its request runs, so it is given up, and that request computes.

    The backend's calls are waited for in full. Each ends by itself, and SGLang's flush would end
    the server if one outlasted it.
    """
    staged = cache.buffer_pipeline.staged_prefetches if cache.buffer_pipeline else ()
    for request in [*cache.ongoing_prefetch, *staged]:
        cache.finish(request, CacheRequestOutcome.ABORT)
    until = time.monotonic() + DRAIN_S
    while True:
        answers = gather((bool(callers), cache.transfers_in_flight(), time.monotonic() > until))
        calling, opened, overdue = zip(*answers, strict=True)
        if any(calling):
            until = time.monotonic() + DRAIN_S
        elif any(overdue) or not any(opened):
            return
        cache.check_hicache_events()
        time.sleep(0.001)


class Watcher:
    def __init__(self, weights: WeightVersions) -> None:
        self.weights = weights
        self.callers: set[int] = set()  # the storage threads that are in a call of the backend
        self._updater: Any = None  # SGLang makes it once the model is loaded
        self._device = ""
        self._updating = False
        self._flush_is_known = False  # a flush now needs no new fingerprint
        self.switching_role = False
        self._had_other_backend = False  # since ours was last attached
        self._fingerprint = b""
        self.samples = WeightSamples([])  # as of that

    def launch(self, method: Callable[[Any], None], updater: Any) -> None:
        method(updater)
        self._updater = updater
        self._device = identity.describe_device(self._controller.mem_pool_device)
        identity.check_division(updater._select_runners())
        self._take_fingerprint(whole_server=True)
        self.weights.resume(self._fingerprint, cache_is_empty=True)

    def update(self, method: Callable[[Any, Any], Any], updater: Any, request: Any) -> Any:
        if getattr(request, "action", None) in READ_ONLY_CHECKS:
            return method(updater, request)
        self.weights.suspend()
        _end_transfers(updater.scheduler.tree_cache, self.callers)
        self._updating = True
        try:
            reply = method(updater, request)
        finally:
            self._updating = False
        if updater._session is not None:
            self.weights.mix()
        elif self._resident:
            self._read_weights(whole_server=not is_control_broadcast_local())
        return reply

    def override(self, method: Callable[..., Any], *args: Any, **settings: Any) -> Any:
        """Every change of the weight version comes this way, whatever its request then replies."""
        result = method(*args, **settings)
        if "weight_version" in settings:
            name = str(settings["weight_version"] or "")
            self.weights.rename(name, cache_is_empty=not self._updater or self._cache_is_empty)
        return result

    def request_flush(self, method: Callable[[Any, Any], Any], wrapper: Any, request: Any) -> Any:
        """It may follow a change that was made by some other route. All ranks get the request, but
        each flushes only if and when it is idle, so this is the time to compare their weights."""
        if self._is_settled:
            self._read_weights(whole_server=not is_control_broadcast_local())
        return self.continue_flush(method, wrapper, request)

    def continue_flush(self, method: Callable[..., Any], *args: Any) -> Any:
        self._flush_is_known = True
        try:
            return method(*args)
        finally:
            self._flush_is_known = False

    def switch_role(self, method: Callable[[Any], None], scheduler: Any) -> None:
        self.switching_role = True
        try:
            self.continue_flush(method, scheduler)
        finally:
            self.switching_role = False

    def attach(self, method: Callable[..., None], attachment: Any, **settings: Any) -> None:
        """What another backend has loaded may come from other weights."""
        method(attachment, **settings)
        backend = attachment._cache.cache_controller.storage_backend
        if backend is not None and not hasattr(backend, "note_recompute_cost"):
            self._had_other_backend = True
        elif backend is not None and self._had_other_backend:
            self._had_other_backend = False
            self.weights.mix()
            if self._is_settled:
                self.weights.resume(self._fingerprint, cache_is_empty=self._cache_is_empty)

    def flush(self, method: Callable[[Any], None], controller: Any) -> None:
        method(controller)
        if self._is_settled:
            if not self._flush_is_known:
                self._take_fingerprint(whole_server=False)
            self.weights.resume(self._fingerprint, cache_is_empty=True)

    @property
    def _is_settled(self) -> bool:
        """Whether the weights are loaded, and no update is under way."""
        return bool(
            self._updater and self._resident and not (self._updating or self._updater._session)
        )

    @property
    def _controller(self) -> Any:
        return self._updater.scheduler.tree_cache.cache_controller

    @property
    def _resident(self) -> bool:
        return "weights" not in self._updater.offload_tags

    @property
    def _cache_is_empty(self) -> bool:
        pools = self._controller.mem_pool_device_allocator, self._controller.storage_host_pool
        return all(pool.available_size() >= pool.size for pool in pools)

    def _read_weights(self, *, whole_server: bool) -> None:
        self._take_fingerprint(whole_server=whole_server)
        self.weights.resume(self._fingerprint, cache_is_empty=self._cache_is_empty)

    def _take_fingerprint(self, *, whole_server: bool) -> None:
        """`whole_server` says that every attention group is making this call at this step.

        A page depends on the other groups' ranks too, since they may hold experts. If they cannot
        be asked, the fingerprint is a random one.
        """
        parallel, before = get_parallel(), self._fingerprint
        runners = self._updater._select_runners()
        self.samples = WeightSamples(runner.model for _, runner in runners)
        own = identity.fingerprint_runners(runners, self._device)
        own_group, nonces = zip(*gather((own, os.urandom(16))), strict=True)
        if sizes.heads():
            self._fingerprint = fingerprint_replica(join_pieces(own_group))
        elif len(own_group) == parallel.tp_size:
            self._fingerprint = fingerprint_replica(own_group)
        elif whole_server:
            self._fingerprint = fingerprint_replica(gather(own, parallel.tp_group))
        else:
            self._fingerprint = nonces[0]
            log.warning("kvpact cannot read the other groups' weights now, so it shares no pages")
        if self._fingerprint != before:
            log.info("kvpact: the weights have fingerprint %s", self._fingerprint.hex())
            mm_schedule.clear_mm_embedding_cache()  # or old image embeddings would shape new pages
