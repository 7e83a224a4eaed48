"""Puts a client's terms on each request that SGLang tokenizes. See `adapters/entrance.py`."""

import functools
import os
import sys
from collections.abc import Callable, Mapping
from typing import Any

from sglang.srt.managers.tokenizer_manager import TokenizerManager

from kvpact.adapters.entrance import current_visit, marked, watch_http
from kvpact.adapters.sglang.hooks import ARRIVAL
from kvpact.adapters.terms import MARK, own_terms
from kvpact.adapters.wrapping import wrap

# `Req.build_rebootstrap_payload` gives all of these, and no text.
_OF_A_RECOMPUTE = {"input_ids", "rid", "bootstrap_room", "extra_key", "disagg_prefill_dp_rank"}


@functools.cache
def watch_entrance() -> None:
    watch_http(_is_sglang)
    wrap(TokenizerManager, "_create_tokenized_object", _mark)


def _is_sglang(app: object) -> bool:
    server = sys.modules.get("sglang.srt.entrypoints.http_server")
    return server is not None and app is server.app


def _mark(method: Callable[..., Any], *args: Any, **options: Any) -> Any:
    request = method(*args, **options)
    request.sampling_params.custom_params = as_entered(request.sampling_params.custom_params)
    return request


def as_entered(custom_params: Mapping[str, Any] | None) -> dict[str, Any]:
    arguments, visit = marked(custom_params, "custom_params"), current_visit.get()
    if visit and _is_recompute(visit.fields) and not own_terms(arguments):
        arguments[MARK] = "a decode server has it computed again, and passes on no terms"
    return arguments | {ARRIVAL: os.urandom(8).hex()}


def _is_recompute(fields: Mapping[str, Any]) -> bool:
    """A decode server sends it straight to the prefill server, past the gateway."""
    return fields.keys() >= _OF_A_RECOMPUTE and "text" not in fields
