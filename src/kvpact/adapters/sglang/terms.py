"""Takes a request's terms from its `custom_params` to the backend's calls.

SGLang backs up the nodes of its tree, and no requests. So what every backup of a page must obey,
which is the tenant, the expiry and the copies, is written into the request's `extra_key`. SGLang
keeps that with each node, and shares a page only among requests that have the same.

A retention must also reach the pages that SGLang does not back up again. So it takes calls of its
own, made when the request ends. It must not part pages, so it is no part of that key. It goes with
the next backup of each of its pages.

An expiry counts from a page's backup, and an erasure from its request's arrival, which goes with
the backup too. So pages with a tenant or an expiry are backed up when a request brings them, under
`write_back` too, and never when SGLang evicts them.
"""

import copy
import functools
import logging
import os
import time
from collections import OrderedDict
from collections.abc import Callable, Container
from typing import Any

import msgspec
from sglang.srt.disaggregation.kv_events import _is_bidir_extra_key
from sglang.srt.managers.req import Req
from sglang.srt.managers.scheduler_components.output_streamer import SchedulerOutputStreamer
from sglang.srt.mem_cache.buffer_mode.pipeline import BufferModePipeline
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.runtime_context import get_parallel

from kvpact.adapters.sglang.counts import count_request
from kvpact.adapters.sglang.hooks import ARRIVAL, ERROR, name_of, watch_weights
from kvpact.adapters.terms import (
    OUTLASTED,
    EngineTerms,
    RareWarning,
    ServerTerms,
    own_terms,
    read_salt,
    salt_for,
    terms_of_request,
)
from kvpact.adapters.wrapping import wrap

_PRIVATE = "private"  # in the key of a request that shares nothing
_EMBEDDINGS = "input_embeds", "positional_embed_overrides"  # which no hash of a page covers
MAX_WISHES = 1 << 16  # pages whose retention, or whose request's arrival, is kept for their backup

log = logging.getLogger(__name__)


@functools.cache
def watch_requests() -> "RequestTerms":
    terms = RequestTerms()
    wrap(Req, "__init__", terms.create_request)
    wrap(Req, "init_next_round_input", terms.prepare)  # which comes just before a prefetch
    wrap(UnifiedRadixCache, "_checkpoint_into_tree", terms.enter_tree)
    wrap(UnifiedRadixCache, "insert", terms.insert)
    wrap(UnifiedRadixCache, "_finish_write_through_ack", terms.reach_host)
    wrap(UnifiedRadixCache, "write_backup_storage", terms.back_up_node)
    wrap(BufferModePipeline, "finish_backup_ack", terms.back_up_buffer)
    wrap(hybrid_cache_controller.StorageOperation, "__init__", terms.create_operation)
    wrap(hybrid_cache_controller, "_storage_trace_extra", terms.describe_operation)
    SchedulerOutputStreamer.has_additional_customized_info = True
    wrap(SchedulerOutputStreamer, "build_additional_customized_info", _add_errors)
    wrap(SchedulerOutputStreamer, "_stream_output_embedding", _add_errors_to_embeddings)
    return terms


def _add_errors(method: Callable[[Any, Any], Any], streamer: Any, reqs: list[Any]) -> Any:
    errors = [_error_of(req, streamer.tree_cache) for req in reqs]
    return method(streamer, reqs) | ({ERROR: errors} if any(errors) else {})


def _add_errors_to_embeddings(
    method: Callable[[Any, Any], None], streamer: Any, reqs: list[Any]
) -> None:
    """Their outputs have no field for it, but the reason of their end takes any."""
    for req in reqs:
        if req.finished() and (error := _error_of(req, streamer.tree_cache)):
            reason = req.finished_reason = copy.copy(req.finished_reason)
            reason.to_json = (reason.to_json() | {ERROR: error}).copy
    method(streamer, reqs)


def _error_of(req: Any, cache: Any) -> str:
    """For an output that is being made. SGLang's tree may get the request's pages only later."""
    is_first, req.kvpact_has_output = not req.kvpact_has_output, True
    has_expiry = req.kvpact_terms.expire_s is not None
    if has_expiry and (is_first or req.finished()) and not req.kvpact_error:
        outlasting = getattr(_backend_of(cache), "outlasting", None)
        if outlasting and outlasting.has_any(_pages_of(req, cache, None)):
            _tell(req, "outlasted", OUTLASTED)
    return str(req.kvpact_error)


def _backend_of(cache: Any) -> Any:
    return getattr(getattr(cache, "cache_controller", None), "storage_backend", None)


def _pages_of(req: Any, cache: Any, up_to: int | None) -> list[str]:
    tokens = req.full_untruncated_fill_ids[:up_to]
    key = RadixKey.from_req(req, tokens, is_bigram=cache.tree_core.is_eagle)
    if key := key.page_aligned(cache.page_size):
        return list(get_storage_hash_str(key, None, page_size=cache.page_size))
    return []


def _private_key() -> str | None:
    return salt_for(None, os.urandom(16).hex(), _PRIVATE)


def _note_highest(by_page: OrderedDict[str, float], pages: list[str], value: float) -> None:
    for page in pages:
        by_page[page] = max(value, by_page.pop(page, value))
    while len(by_page) > MAX_WISHES:
        by_page.popitem(last=False)


def _tell(req: Any, outcome: str, error: str) -> None:
    """It goes with each of the request's outputs from now on."""
    req.kvpact_error = error
    if get_parallel().attn_tp_group.rank_in_group == 0:
        count_request(outcome)


def _has_own_pages(terms: EngineTerms, server: EngineTerms, named: Container[str]) -> bool:
    """Even if it names this server's own terms, since other servers share the usual pages."""
    wants_copies = "copies" in named and max(terms.copies, server.copies) > 1
    return wants_copies or "expire_s" in named


class RequestTerms:
    """`of_pages` is for the storage threads, and the rest runs on the scheduler's."""

    def __init__(self) -> None:
        self.of_server = ServerTerms()  # set by each backend that is attached
        self._backing_up: str | None = None  # the key of the node that SGLang is at
        self._is_evicting = False
        self._weights = watch_weights().weights
        self._spans_switch = False  # the request that enters the tree began before the last one
        self._wishes: OrderedDict[str, float] = OrderedDict()  # `retain_s`, by page
        self._arrivals: OrderedDict[str, float] = OrderedDict()  # of tenants' requests, by page
        self._prefetch_retain_s: float | None = None  # if the request's is below the server's
        self._warn = RareWarning(log, "kvpact: request %.100r is served without the store: %s")

    def of_pages(self, extra_key: str | None) -> EngineTerms | None:
        """None if they may not use the store."""
        if extra_key and _is_bidir_extra_key(extra_key):
            extra_key = extra_key.split("|", 2)[2]
        match read_salt(extra_key):
            case [None]:
                return self.of_server
            case [tenant]:
                return msgspec.structs.replace(self.of_server, tenant=tenant)
            case [tenant, expire_s, copies, *_adapter]:
                own = {"tenant": tenant, "expire_s": expire_s, "copies": copies}
                return msgspec.structs.replace(self.of_server, **own)
        return None

    def create_request(
        self, method: Callable[..., None], req: Any, *args: Any, **options: Any
    ) -> None:
        given = (
            dict(zip(("rid", "text", "tokens", "sampling_params"), args, strict=False)) | options
        )
        arguments = getattr(given["sampling_params"], "custom_params", None) or {}
        server, error = self.of_server, ""
        try:
            terms = terms_of_request(server, arguments)
            more: list[object] = [terms.expire_s, terms.copies]
            if (adapter := options.get("lora_id")) is not None:
                more.append(adapter)  # SGLang only appends it, as a client can to its own key
            elif not _has_own_pages(terms, server, own_terms(arguments)):
                more = []
            key = salt_for(terms.tenant, options.get("extra_key"), *more)
        except ValueError as mistake:
            self._warn(given["rid"], error := str(mistake))
            terms, key = EngineTerms(), _private_key()
        if any(options.get(name) is not None for name in _EMBEDDINGS):
            terms, key = EngineTerms(), _private_key()
        method(req, *args, **options | {"extra_key": key})
        req.kvpact_terms, req.kvpact_arrival = terms, arguments.get(ARRIVAL, "")
        req.kvpact_generation, req.kvpact_error = self._weights.number, ""
        req.kvpact_arrived_at, req.kvpact_has_output = time.monotonic(), False
        if error:
            _tell(req, "bad_arguments", error)

    def prepare(self, method: Callable[..., None], req: Any, *args: Any, **options: Any) -> None:
        retain_s = req.kvpact_terms.retain_s or 0
        self._prefetch_retain_s = retain_s if retain_s < (self.of_server.retain_s or 0) else None
        method(req, *args, **options)

    def enter_tree(self, method: Callable[..., None], cache: Any, req: Any, **options: Any) -> None:
        self._spans_switch = req.kvpact_generation != self._weights.number
        method(cache, req, **options)
        self._spans_switch = False
        if not hasattr(backend := _backend_of(cache), "amend"):
            return
        retain_s, has_tenant = req.kvpact_terms.retain_s or 0, req.kvpact_terms.tenant is not None
        is_own = retain_s != (self.of_server.retain_s or 0)
        retains_now = retain_s and req.finished()
        if is_own or retains_now or has_tenant:
            pages = _pages_of(req, cache, options["up_to"])
            _note_highest(self._wishes, pages if is_own else [], retain_s)
            _note_highest(self._arrivals, pages if has_tenant else [], req.kvpact_arrived_at)
            if retains_now and pages:
                backend.amend(pages, req.kvpact_terms, name_of(req))

    def _is_timed(self, extra_key: str | None) -> bool:
        """Whether it matters when such pages are stored."""
        terms = self.of_pages(extra_key)
        if self._weights.holds_earlier_pages:  # new ones are told from those only for a while
            return True
        return terms is not None and (terms.tenant, terms.expire_s) != (None, None)

    def insert(self, method: Callable[[Any, Any], Any], cache: Any, params: Any) -> Any:
        result = method(cache, params)
        if self._weights.holds_earlier_pages and (key := params.key.page_aligned(cache.page_size)):
            pages = get_storage_hash_str(key, None, page_size=cache.page_size)
            taken = pages[result.prefix_len // cache.page_size :]
            self._weights.note_cached(taken, are_new=not self._spans_switch)
        if cache.is_write_back and cache.enable_storage and self._is_timed(params.key.extra_key):
            node = result.last_device_node
            if node is not None and not (cache.is_root(node) or cache.is_backuped(node)):
                cache._execute_and_commit_kv_backup(cache.tree_core.build_backup_kv_action(node))
        return result

    def reach_host(self, method: Callable[[Any, int], None], cache: Any, ack_id: int) -> None:
        copy = cache.ongoing_write_through.get(ack_id)
        self._is_evicting = copy is not None and copy.lock_params is None
        method(cache, ack_id)
        self._is_evicting = False

    def back_up_node(self, method: Callable[[Any, Any], None], cache: Any, node: Any) -> None:
        self._backing_up, _ = cache.tree_core.prefetch_anchor_info(node)
        if not (self._is_evicting and self._is_timed(self._backing_up)):
            method(cache, node)
        self._backing_up = None

    def back_up_buffer(
        self, method: Callable[[Any, int], None], pipeline: Any, ack_id: int
    ) -> None:
        self._backing_up = pipeline.ongoing_write_through[ack_id].intent.snapshot.key.extra_key
        method(pipeline, ack_id)
        self._backing_up = None

    def create_operation(
        self, method: Callable[..., None], operation: Any, *args: Any, **options: Any
    ) -> None:
        """A prefetch's tokens come with their key, and a backup's do not."""
        method(operation, *args, **options)
        operation.kvpact_key = getattr(operation.token_ids, "extra_key", self._backing_up)
        operation.kvpact_generation = self._weights.number_of(operation.hash_value)
        pages, usual_s = operation.hash_value or (), self.of_server.retain_s or 0
        wishes_s = (self._wishes.pop(page, usual_s) for page in (pages if self._wishes else ()))
        is_prefetch = hasattr(operation, "handle")
        operation.kvpact_retain_s = (
            self._prefetch_retain_s if is_prefetch else max(wishes_s, default=None)
        )
        arrivals = filter(None, map(self._arrivals.get, pages if self._arrivals else ()))
        operation.kvpact_arrived_at = min(arrivals, default=time.monotonic())

    def describe_operation(
        self, method: Callable[..., Any], operation: Any, *args: Any, **options: Any
    ) -> Any:
        notes = {"extra_key": operation.kvpact_key, "retain_s": operation.kvpact_retain_s}
        notes["generation"] = str(operation.kvpact_generation)
        notes["arrived_at"] = operation.kvpact_arrived_at
        return method(operation, *args, **options) | notes
