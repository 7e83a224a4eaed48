"""Keeps apart the `uuid`s that different tenants give their media.

vLLM's caches of processed media and of embeddings go by a client's `uuid` alone, so one tenant's
blocks would be computed from another's image. Each `uuid` is replaced by a digest of it and its
tenant, which also cannot be made to equal the hash of some other image.
"""

import contextvars
import json
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from vllm.renderers.base import BaseRenderer

from kvpact.adapters.entrance import current_visit
from kvpact.adapters.terms import own_terms
from kvpact.adapters.wrapping import wrap
from kvpact.keys.identity import digest

Uuids = Mapping[str, Sequence[str | None] | None]  # by modality

_OF_BLOCKS = ("retain_s", "expire_s", "copies")


def watch_media() -> None:
    wrap(BaseRenderer, "_process_mm_uuids", _give_owners)
    wrap(ThreadPoolExecutor, "submit", _carry_visit)


def _carry_visit(method: Callable[..., Any], pool: Any, /, *call: Any, **options: Any) -> Any:
    """vLLM processes media in threads, which have no context of their own."""
    if current_visit.get():
        call = contextvars.copy_context().run, *call
    return method(pool, *call, **options)


def _give_owners(method: Callable[..., Uuids], *args: Any, **options: Any) -> Uuids:
    """A misspelled name for the tenant counts too."""
    given = visit.fields.get("vllm_xargs") if (visit := current_visit.get()) else None
    terms = own_terms(given) if isinstance(given, dict) else {}
    owner = {name: value for name, value in terms.items() if name not in _OF_BLOCKS}

    def owned(uuid: str | None) -> str | None:
        return None if uuid is None else f"kvpact-{digest(json.dumps([owner, uuid])).hex()}"

    by_modality = method(*args, **options).items()
    return {modality: uuids and list(map(owned, uuids)) for modality, uuids in by_modality}
