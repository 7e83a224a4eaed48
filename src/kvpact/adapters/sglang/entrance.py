"""Puts a client's terms on each request that SGLang tokenizes, and any `kvpact_error` in its
answer. See `adapters/entrance.py`."""

import functools
import os
import sys
from collections.abc import Callable, Mapping
from typing import Any

from sglang.srt.managers.io_struct import BatchEmbeddingOutput
from sglang.srt.managers.tokenizer_manager import ReqState, TokenizerManager

from kvpact.adapters.entrance import current_visit, marked, mistaken, watch_http
from kvpact.adapters.sglang.hooks import ARRIVAL, ERROR
from kvpact.adapters.terms import own_terms
from kvpact.adapters.wrapping import wrap

# `Req.build_rebootstrap_payload` gives all of these, and no text.
_OF_A_RECOMPUTE = {"input_ids", "rid", "bootstrap_room", "extra_key", "disagg_prefill_dp_rank"}


@functools.cache
def watch_entrance() -> None:
    watch_http(_is_sglang)
    wrap(TokenizerManager, "_create_tokenized_object", _mark)
    wrap(ReqState, "__init__", _create_state)
    wrap(TokenizerManager, "update_request_meta_info", _note_error)
    wrap(TokenizerManager, "_handle_batch_output", _note_errors_of_embeddings)


def _is_sglang(app: object) -> bool:
    server = sys.modules.get("sglang.srt.entrypoints.http_server")
    return server is not None and app is server.app


def _mark(method: Callable[..., Any], *args: Any, **options: Any) -> Any:
    request = method(*args, **options)
    request.sampling_params.custom_params = as_entered(request.sampling_params.custom_params)
    return request


def _create_state(method: Callable[..., None], state: Any, *args: Any, **options: Any) -> None:
    method(state, *args, **options)
    state.kvpact_visit = current_visit.get()


def _note_error(
    method: Callable[..., None],
    manager: Any,
    meta_info: dict[str, Any],
    state: Any,
    of_batch: dict[str, list[Any]],
    index: int,
    *args: Any,
    **options: Any,
) -> None:
    """SGLang would take it for a list with a value for each token."""
    if ERROR in of_batch and (error := of_batch[ERROR][index]):
        if state.kvpact_visit:
            state.kvpact_visit.answer.note_error(error)
        else:  # a program calls the engine itself
            meta_info[ERROR] = error
    others = {name: values for name, values in of_batch.items() if name != ERROR}
    method(manager, meta_info, state, others, index, *args, **options)


def _note_errors_of_embeddings(method: Callable[[Any, Any], Any], manager: Any, batch: Any) -> Any:
    """A program that calls the engine itself finds the error in its `finish_reason`."""
    if isinstance(batch, BatchEmbeddingOutput):
        for rid, reason in zip(batch.rids, batch.finished_reasons, strict=True):
            visit = getattr(manager.rid_to_state.get(rid), "kvpact_visit", None)
            if visit and reason:
                visit.answer.note_error(reason.pop(ERROR, ""))
    return method(manager, batch)


def as_entered(custom_params: Mapping[str, Any] | None) -> dict[str, Any]:
    arguments, visit = marked(custom_params, "custom_params"), current_visit.get()
    if visit and _is_recompute(visit.fields) and not own_terms(arguments):
        why = "a decode server has it computed again, and passes on no terms"
        arguments = mistaken(arguments, why)
    return arguments | {ARRIVAL: os.urandom(8).hex()}


def _is_recompute(fields: Mapping[str, Any]) -> bool:
    """A decode server sends it straight to the prefill server, past the gateway."""
    return fields.keys() >= _OF_A_RECOMPUTE and "text" not in fields
