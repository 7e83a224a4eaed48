"""Lets no name that a client gives its media stand for other media, or for another tenant's.

vLLM's caches, and so its block hashes, go by a client's `uuid` alone. The store would carry one
that was used twice to every server, for as long as the blocks last. So each is replaced by a digest
of its tenant and of its media's content.

Only the tenant can be added where the media may never reach this server: for features that another
has rendered, and for embeddings that another has computed.
"""

import contextvars
import json
import re
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens
from vllm.multimodal.hasher import MultiModalHasher
from vllm.renderers import online_renderer
from vllm.renderers.base import BaseRenderer
from vllm.utils.cache import LRUCache

from kvpact.adapters.entrance import current_visit
from kvpact.adapters.terms import own_terms
from kvpact.adapters.wrapping import wrap
from kvpact.keys.identity import digest

Uuids = Mapping[str, Sequence[str | None] | None]  # by modality

_OF_BLOCKS = ("retain_s", "expire_s", "copies")
_MEDIUM = re.compile("image|audio|video")  # in the type of a part of a message, or a field of it
MAX_UUIDS = 1 << 18  # more than vLLM's cache holds, at 16 KiB an item in its default 4 GiB


def watch_media() -> None:
    wrap(BaseRenderer, "_process_mm_uuids", _Contents().name)
    wrap(ServingTokens, "serve_tokens", _give_features_owners)
    wrap(online_renderer, "_reused_prompt_token_ids", _render_again)
    wrap(ThreadPoolExecutor, "submit", _carry_visit)


def _render_again(method: Callable[..., Any], request: Any, *args: Any, **options: Any) -> Any:
    """Given a prefill's token ids, vLLM 0.31 drops the request's media. But its blocks are found by
    those, and on a miss they are computed from them."""
    token_ids = method(request, *args, **options)
    given = visit.fields if token_ids and (visit := current_visit.get()) else {}
    return None if _has_media([given.get("messages"), given.get("input")]) else token_ids


def _has_media(value: object) -> bool:
    if isinstance(value, dict):
        names = *value, str(value.get("type"))
        return any(map(_MEDIUM.search, names)) or _has_media(list(value.values()))
    return isinstance(value, list) and any(map(_has_media, value))


def _carry_visit(method: Callable[..., Any], pool: Any, /, *call: Any, **options: Any) -> Any:
    """vLLM processes media in threads, which have no context of their own."""
    if current_visit.get():
        call = contextvars.copy_context().run, *call
    return method(pool, *call, **options)


class _Contents:
    """A `uuid` that comes without data stands for the last media that came with it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latest = LRUCache(MAX_UUIDS)

    def name(
        self, method: Callable[..., Uuids], renderer: Any, data: Any, items: Any, *args: Any
    ) -> Uuids:
        names = dict(_owned(method(renderer, data, items, *args), _owner({})))
        if renderer.config.ec_transfer_config is None:
            for modality, uuids in names.items():
                if uuids and (media := items.get(modality)):
                    each = zip(uuids, media, media.get_all_items_for_hash(), strict=True)
                    names[modality] = [
                        self._name(f"{uuid}-{modality}", None if item is None else content)
                        if uuid
                        else None
                        for uuid, item, content in each
                    ]
        return names

    def _name(self, uuid: str, content: object) -> str:
        if content is None:
            with self._lock:
                return str(self._latest.get(uuid, uuid))  # vLLM refuses a name that it lacks
        name: str = MultiModalHasher.hash_kwargs("sha256", uuid=uuid, content=content)
        with self._lock:
            self._latest[uuid] = name
        return name


def _give_features_owners(
    method: Callable[..., Any], handler: Any, request: Any, *args: Any, **options: Any
) -> Any:
    """Hashes that name an encoder server's outputs must stay. Such media never use the store."""
    has_encoder = handler.engine_client.vllm_config.ec_transfer_config is not None
    if request.features and not (has_encoder and request.ec_transfer_params):
        owner = _owner(request.sampling_params.extra_args or {})
        request.features.mm_hashes = _owned(request.features.mm_hashes, owner)
    return method(handler, request, *args, **options)


def _owner(arguments: Mapping[str, object]) -> dict[str, object]:
    """A misspelled or misplaced name for the tenant counts too."""
    terms = own_terms(arguments)
    if visit := current_visit.get():
        given = visit.fields.get("vllm_xargs")
        terms = own_terms(given if isinstance(given, dict) else {}) | terms
        unread = visit.unread(arguments, "vllm_xargs")
        terms |= {repr(path): repr(value) for path, value in unread.items()}
    return {name: value for name, value in terms.items() if name not in _OF_BLOCKS}


def _owned(by_modality: Uuids, owner: Mapping[str, object]) -> Uuids:
    def owned(uuid: str | None) -> str | None:
        return None if uuid is None else f"kvpact-{digest(json.dumps([owner, uuid])).hex()}"

    return {modality: uuids and list(map(owned, uuids)) for modality, uuids in by_modality.items()}
