"""The render endpoints, whose answer is the request that another server will get.

They drop what they do not know, and pass on a client's `uuid` as its media's hash. So their answer
is given the client's terms, or what is wrong with them, and digests of its media.
"""

from collections.abc import Awaitable, Callable
from typing import Any

from vllm.entrypoints.scale_out.render.serving import ServingRender
from vllm.entrypoints.scale_out.token_in_token_out.protocol import GenerateRequest

from kvpact.adapters.entrance import marked
from kvpact.adapters.terms import MARK
from kvpact.adapters.vllm.media import digest_of_item
from kvpact.adapters.vllm.owners import FIELD
from kvpact.adapters.wrapping import wrap


def watch_rendering() -> None:
    for kind in ("chat", "completion", "responses"):  # the other endpoints call the first
        wrap(ServingRender, f"render_{kind}_request", _render)


async def _render(method: Callable[..., Awaitable[Any]], *args: Any, **options: Any) -> Any:
    answer = await method(*args, **options)
    for request in answer if isinstance(answer, list) else [answer]:
        if isinstance(request, GenerateRequest):
            _pass_on_terms(request.sampling_params)
            if request.features and request.features.kwargs_data:
                _name_by_content(request.features)
    return answer


def _pass_on_terms(sampling: Any) -> None:
    arguments = marked(sampling.extra_args, FIELD)
    if not arguments[MARK]:  # only the server that runs a request may say that it is right
        del arguments[MARK]
    sampling.extra_args = arguments or sampling.extra_args


def _name_by_content(features: Any) -> None:
    for modality, items in features.kwargs_data.items():
        each = zip(items, features.mm_hashes[modality], strict=True)
        features.mm_hashes[modality] = [digest_of_item(data) if data else old for data, old in each]
