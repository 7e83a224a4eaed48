"""Puts a client's terms on each request that goes to vLLM's engine, and any `kvpact_error` in its
answer. See `adapters/entrance.py`."""

import functools
from collections.abc import Callable
from typing import Any

from vllm.entrypoints.pooling.base import serving as pooling
from vllm.entrypoints.serve.engine import serving
from vllm.v1.engine import FinishReason
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.engine.output_processor import RequestOutputCollector, RequestState

from kvpact.adapters.entrance import Visit, current_visit, marked, watch_http
from kvpact.adapters.vllm.owners import FIELD
from kvpact.adapters.wrapping import wrap


@functools.cache
def watch_entrance() -> None:
    watch_http(lambda app: hasattr(getattr(app, "state", None), "engine_client"))
    # Every request gets its id here, before the copies for `n` are made.
    wrap(InputProcessor, "assign_request_id", _give_id)
    InputProcessor.assign_request_id = staticmethod(InputProcessor.assign_request_id)
    wrap(AsyncLLM, "_add_request", _add_request)
    wrap(RequestOutputCollector, "__init__", _create_collector)
    wrap(RequestState, "make_request_output", _note_error)
    for handler in {*_handlers_in(serving), *_handlers_in(pooling)}:
        wrap(handler, "_check_model", _visit_without_http)


def _handlers_in(module: object) -> list[type]:
    classes = (each for each in vars(module).values() if isinstance(each, type))
    return [each for each in classes if "_check_model" in vars(each)]


def _visit_without_http(method: Callable[..., Any], handler: Any, request: Any) -> Any:
    """`vllm run-batch` and other servers call the endpoints' handlers themselves."""
    if not ((visit := current_visit.get()) and visit.is_http):
        unknown = getattr(request, "model_extra", None) or {}
        current_visit.set(Visit(vars(request) | unknown))
    return method(handler, request)


def _give_id(method: Callable[[Any], None], request: Any) -> None:
    method(request)
    _mark(request)


def _add_request(
    method: Callable[..., Any], engine: Any, request: Any, *args: Any, **options: Any
) -> Any:
    if request.resumable:  # a piece of streamed input, which gets no id of its own
        _mark(request)
    return method(engine, request, *args, **options)


def _mark(request: Any) -> None:
    if sampling := request.sampling_params:
        sampling.extra_args = marked(sampling.extra_args, FIELD)
    else:
        request.pooling_params.extra_kwargs = marked(request.pooling_params.extra_kwargs, FIELD)
    if (visit := current_visit.get()) and (salt := visit.fields.get("cache_salt")):
        # Scoring drops that too.
        request.cache_salt = (
            request.cache_salt or str(salt).encode(errors="backslashreplace").decode()
        )


def _create_collector(
    method: Callable[..., None], collector: Any, *args: Any, **options: Any
) -> None:
    method(collector, *args, **options)
    collector.kvpact_visit = current_visit.get()


def _note_error(
    method: Callable[..., Any],
    state: Any,
    new_token_ids: list[int],
    pooling_output: object,
    finish_reason: FinishReason | None,
    stop_reason: object,
    kv_transfer_params: dict[str, Any] | None = None,
    *args: Any,
    **options: Any,
) -> Any:
    """Before vLLM makes its own output, which for pooling has no place for it. The last word
    counts, and an abort brings none."""
    if kv_transfer_params or finish_reason != FinishReason.ABORT:
        state.kvpact_error = kv_transfer_params and kv_transfer_params.get("kvpact_error")
    if finish_reason is not None and (visit := getattr(state.queue, "kvpact_visit", None)):
        visit.answer.note_error(getattr(state, "kvpact_error", None) or "")
    given = new_token_ids, pooling_output, finish_reason, stop_reason, kv_transfer_params
    return method(state, *given, *args, **options)
