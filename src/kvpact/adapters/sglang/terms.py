"""Takes a request's terms from its `custom_params` to the backend's calls.

SGLang backs up the nodes of its tree, and no requests. So what every backup of a page must obey,
which is the tenant, the expiry and the copies, is written into the request's `extra_key`. SGLang
keeps that with each node, and shares a page only among requests that have the same.

Retention must not part pages, and must reach those that SGLang has already. So it is a call of its
own, made when the request ends.
"""

import functools
import logging
import os
from collections.abc import Callable, Container
from typing import Any

import msgspec
from sglang.srt.disaggregation.kv_events import _is_bidir_extra_key
from sglang.srt.managers.req import Req
from sglang.srt.mem_cache.buffer_mode.pipeline import BufferModePipeline
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_storage_hash_str

from kvpact.adapters.terms import (
    EngineTerms,
    RareWarning,
    own_terms,
    read_salt,
    salt_for,
    terms_of_request,
)
from kvpact.adapters.wrapping import wrap

_MISTAKEN = "mistaken"  # in the key of a request whose terms are wrong

log = logging.getLogger(__name__)


@functools.cache
def watch_requests() -> "RequestTerms":
    terms = RequestTerms()
    wrap(Req, "__init__", terms.create_request)
    wrap(UnifiedRadixCache, "_checkpoint_into_tree", terms.enter_tree)
    wrap(UnifiedRadixCache, "write_backup_storage", terms.back_up_node)
    wrap(BufferModePipeline, "finish_backup_ack", terms.back_up_buffer)
    wrap(hybrid_cache_controller.StorageOperation, "__init__", terms.create_operation)
    wrap(hybrid_cache_controller, "_storage_trace_extra", terms.describe_operation)
    return terms


def _has_own_pages(terms: EngineTerms, server: EngineTerms, named: Container[str]) -> bool:
    """Even if it names this server's own terms, since other servers share the usual pages."""
    wants_copies = "copies" in named and max(terms.copies, server.copies) > 1
    return wants_copies or "expire_s" in named


class RequestTerms:
    """`of_pages` is for the storage threads, and the rest runs on the scheduler's."""

    def __init__(self) -> None:
        self.of_server = EngineTerms()  # set by each backend that is attached
        self._backing_up: str | None = None  # the key of the node that SGLang is at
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
        server = self.of_server
        try:
            terms = terms_of_request(server, arguments)
            more: list[object] = [terms.expire_s, terms.copies]
            if (adapter := options.get("lora_id")) is not None:
                more.append(adapter)  # SGLang only appends it, as a client can to its own key
            elif not _has_own_pages(terms, server, own_terms(arguments)):
                more = []
            key = salt_for(terms.tenant, options.get("extra_key"), *more)
        except ValueError as mistake:
            self._warn(given["rid"], mistake)
            terms, key = EngineTerms(), salt_for(None, os.urandom(16).hex(), _MISTAKEN)
        method(req, *args, **options | {"extra_key": key})
        req.kvpact_terms = terms

    def enter_tree(self, method: Callable[..., None], cache: Any, req: Any, **options: Any) -> None:
        method(cache, req, **options)
        backend = cache.cache_controller and cache.cache_controller.storage_backend
        if req.finished() and req.kvpact_terms.retain_s and hasattr(backend, "retain"):
            tokens = req.full_untruncated_fill_ids[: options["up_to"]]
            key = RadixKey.from_req(req, tokens, is_bigram=cache.tree_core.is_eagle)
            if key := key.page_aligned(cache.page_size):
                pages = get_storage_hash_str(key, None, page_size=cache.page_size)
                backend.retain(pages, req.kvpact_terms, str(req.cache_request_handle))

    def back_up_node(self, method: Callable[[Any, Any], None], cache: Any, node: Any) -> None:
        self._backing_up, _ = cache.tree_core.prefetch_anchor_info(node)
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

    def describe_operation(
        self, method: Callable[..., Any], operation: Any, *args: Any, **options: Any
    ) -> Any:
        return method(operation, *args, **options) | {"extra_key": operation.kvpact_key}
