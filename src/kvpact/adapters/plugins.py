"""Entry points, which bring an adapter into the process where requests enter the server.

The engines run them in every process, whether or not it uses kvpact. So each only waits for an
entrance to be made, and then looks at its configuration.
"""

import functools
import importlib
from collections.abc import Callable
from typing import Any

from kvpact.adapters.wrapping import wrap


@functools.cache
def enter_vllm() -> None:
    from vllm.renderers.base import BaseRenderer
    from vllm.renderers.online_renderer import OnlineRenderer
    from vllm.v1.engine.input_processor import InputProcessor

    has_engine = False

    def create(method: Callable[..., None], own: Any, config: Any, *args: Any, **kw: Any) -> None:
        """First, since a renderer and its engine keep the methods that they find."""
        if "kvpact.adapters.vllm" in repr(config.kv_transfer_config):
            importlib.import_module("kvpact.adapters.vllm")
        method(own, config, *args, **kw)

    def note_engine(method: Callable[..., None], *args: Any, **options: Any) -> None:
        nonlocal has_engine
        has_engine = True
        method(*args, **options)

    def serve(method: Callable[..., None], *args: Any, **options: Any) -> None:
        if not has_engine:  # a render server, which cannot know who will run its requests
            importlib.import_module("kvpact.adapters.vllm")
        method(*args, **options)

    wrap(BaseRenderer, "__init__", create)
    wrap(InputProcessor, "__init__", note_engine)
    wrap(OnlineRenderer, "__init__", serve)


@functools.cache
def enter_sglang() -> None:
    from sglang.srt.managers.tokenizer_manager import TokenizerManager

    def create(method: Callable[..., None], manager: Any, *args: Any, **options: Any) -> None:
        method(manager, *args, **options)
        if "kvpact.adapters.sglang" in str(
            manager.server_args.hicache_storage_backend_extra_config
        ):
            importlib.import_module("kvpact.adapters.sglang.entrance").watch_entrance()

    wrap(TokenizerManager, "__init__", create)


def has_entered_sglang() -> bool:
    return bool(enter_sglang.cache_info().currsize)
