"""Puts a client's terms on each request that goes to vLLM's engine, and any `kvpact_error` in its
answer. See `adapters/entrance.py`."""

import functools
from collections.abc import Callable
from typing import Any

from vllm.entrypoints.pooling.base import serving as pooling
from vllm.entrypoints.serve.engine import serving
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.engine.output_processor import RequestOutputCollector

from kvpact.adapters.entrance import Visit, current_visit, marked, watch_http
from kvpact.adapters.wrapping import wrap

_FIELD = "vllm_xargs"


@functools.cache
def watch_entrance() -> None:
    watch_http(lambda app: hasattr(getattr(app, "state", None), "engine_client"))
    # Every request gets its id here, before the copies for `n` are made.
    wrap(InputProcessor, "assign_request_id", _give_id)
    InputProcessor.assign_request_id = staticmethod(InputProcessor.assign_request_id)
    wrap(AsyncLLM, "_add_request", _add_request)
    wrap(RequestOutputCollector, "__init__", _create_collector)
    wrap(RequestOutputCollector, "put", _note_error)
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
        sampling.extra_args = marked(sampling.extra_args, _FIELD)
    else:
        request.pooling_params.extra_kwargs = marked(request.pooling_params.extra_kwargs, _FIELD)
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


def _note_error(method: Callable[[Any, Any], None], collector: Any, output: Any) -> None:
    params, visit = getattr(output, "kv_transfer_params", None), collector.kvpact_visit
    if params and visit and any(each.finished() for each in output.outputs):
        visit.answer.note_error(params.get("kvpact_error", ""))
    method(collector, output)
