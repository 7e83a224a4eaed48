"""Takes a request's terms from its `custom_params` to the backend's calls.

SGLang backs up the nodes of its tree, and no requests. So what every backup of a page must obey,
which is the tenant, the expiry and the copies, is written into the request's `extra_key`. SGLang
keeps that with each node, and shares a page only among requests that have the same.

A retention must also reach the pages that SGLang does not back up again. So it takes calls of its
own, made when the request ends. It must not part pages, so it is no part of that key. It goes with
the next backup of each of its pages.

An erasure and an expiry count from a page's backup. So pages with a tenant or an expiry are backed
up when a request brings them, under `write_back` too, and never when SGLang evicts them.
"""

import functools
import logging
import os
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

_MISTAKEN = "mistaken"  # in the key of a request whose terms are wrong
MAX_WISHES = 1 << 16  # pages whose retention is kept for their backup

log = logging.getLogger(__name__)


@functools.cache
def watch_requests() -> "RequestTerms":
    terms = RequestTerms()
    wrap(Req, "__init__", terms.create_request)
    wrap(UnifiedRadixCache, "_checkpoint_into_tree", terms.enter_tree)
    wrap(UnifiedRadixCache, "insert", terms.insert)
    wrap(UnifiedRadixCache, "_finish_write_through_ack", terms.reach_host)
    wrap(UnifiedRadixCache, "write_backup_storage", terms.back_up_node)
    wrap(BufferModePipeline, "finish_backup_ack", terms.back_up_buffer)
    wrap(hybrid_cache_controller.StorageOperation, "__init__", terms.create_operation)
    wrap(hybrid_cache_controller, "_storage_trace_extra", terms.describe_operation)
    SchedulerOutputStreamer.has_additional_customized_info = True
    wrap(SchedulerOutputStreamer, "build_additional_customized_info", _add_errors)
    return terms


def _add_errors(method: Callable[[Any, Any], Any], streamer: Any, reqs: list[Any]) -> Any:
    errors = [req.kvpact_error for req in reqs]
    return method(streamer, reqs) | ({ERROR: errors} if any(errors) else {})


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
            terms, key = EngineTerms(), salt_for(None, os.urandom(16).hex(), _MISTAKEN)
        method(req, *args, **options | {"extra_key": key})
        req.kvpact_terms, req.kvpact_arrival = terms, arguments.get(ARRIVAL, "")
        req.kvpact_generation, req.kvpact_error = self._weights.number, ""
        if error:
            _tell(req, "bad_arguments", error)

    def enter_tree(self, method: Callable[..., None], cache: Any, req: Any, **options: Any) -> None:
        self._spans_switch = req.kvpact_generation != self._weights.number
        method(cache, req, **options)
        self._spans_switch = False
        backend = cache.cache_controller and cache.cache_controller.storage_backend
        if not hasattr(backend, "amend"):
            return
        retain_s = req.kvpact_terms.retain_s or 0
        is_own = retain_s > (self.of_server.retain_s or 0)
        retains_now = retain_s and req.finished()
        has_expiry = req.kvpact_terms.expire_s is not None
        may_be_outlasted = has_expiry and backend.outlasting and not req.kvpact_error
        if not (is_own or retains_now or may_be_outlasted):
            return
        tokens = req.full_untruncated_fill_ids[: options["up_to"]]
        key = RadixKey.from_req(req, tokens, is_bigram=cache.tree_core.is_eagle)
        if key := key.page_aligned(cache.page_size):
            pages = get_storage_hash_str(key, None, page_size=cache.page_size)
            self._wish(pages if is_own else [], retain_s)
            if retains_now:
                backend.amend(pages, req.kvpact_terms, name_of(req))
            if may_be_outlasted and backend.outlasting.has_any(pages):
                _tell(req, "outlasted", OUTLASTED)

    def _wish(self, pages: list[str], retain_s: float) -> None:
        for page in pages:
            self._wishes[page] = max(retain_s, self._wishes.pop(page, 0))
        while len(self._wishes) > MAX_WISHES:
            self._wishes.popitem(last=False)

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
        pages = operation.hash_value if self._wishes else ()
        operation.kvpact_retain_s = max((self._wishes.pop(page, 0) for page in pages), default=0)

    def describe_operation(
        self, method: Callable[..., Any], operation: Any, *args: Any, **options: Any
    ) -> Any:
        notes = {"extra_key": operation.kvpact_key, "retain_s": operation.kvpact_retain_s}
        notes["generation"] = str(operation.kvpact_generation)
        return method(operation, *args, **options) | notes
