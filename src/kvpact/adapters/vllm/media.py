"""Keeps apart the `uuid`s and hashes that different tenants give their media.

vLLM's caches of processed media and of embeddings go by a client's `uuid` alone, so one tenant's
blocks would be computed from another's image. Each `uuid` is replaced by a digest of it and its
tenant, which also cannot be made to equal the hash of some other image.
"""

import contextvars
import json
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens
from vllm.renderers.base import BaseRenderer

from kvpact.adapters.entrance import current_visit
from kvpact.adapters.terms import own_terms
from kvpact.adapters.wrapping import wrap
from kvpact.keys.identity import digest

Uuids = Mapping[str, Sequence[str | None] | None]  # by modality

_OF_BLOCKS = ("retain_s", "expire_s", "copies")


def watch_media() -> None:
    wrap(BaseRenderer, "_process_mm_uuids", _give_owners)
    wrap(ServingTokens, "serve_tokens", _give_features_owners)
    wrap(ThreadPoolExecutor, "submit", _carry_visit)


def _carry_visit(method: Callable[..., Any], pool: Any, /, *call: Any, **options: Any) -> Any:
    """vLLM processes media in threads, which have no context of their own."""
    if current_visit.get():
        call = contextvars.copy_context().run, *call
    return method(pool, *call, **options)


def _give_owners(method: Callable[..., Uuids], *args: Any, **options: Any) -> Uuids:
    return _owned(method(*args, **options), _owner({}))


def _give_features_owners(
    method: Callable[..., Any], handler: Any, request: Any, *args: Any, **options: Any
) -> Any:
    """With `ec_transfer_params`, the hashes name an encoder server's outputs, so they must stay."""
    owner = _owner(request.sampling_params.extra_args or {})
    if owner and request.features and not request.ec_transfer_params:
        request.features.mm_hashes = _owned(request.features.mm_hashes, owner)
    return method(handler, request, *args, **options)


def _owner(arguments: Mapping[str, object]) -> dict[str, object]:
    """A misspelled name for the tenant counts too."""
    given = visit.fields.get("vllm_xargs") if (visit := current_visit.get()) else None
    terms = own_terms(given if isinstance(given, dict) else {}) | own_terms(arguments)
    return {name: value for name, value in terms.items() if name not in _OF_BLOCKS}


def _owned(by_modality: Uuids, owner: Mapping[str, object]) -> Uuids:
    def owned(uuid: str | None) -> str | None:
        return None if uuid is None else f"kvpact-{digest(json.dumps([owner, uuid])).hex()}"

    return {modality: uuids and list(map(owned, uuids)) for modality, uuids in by_modality.items()}
