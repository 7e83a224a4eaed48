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
    from vllm.v1.engine.input_processor import InputProcessor

    def create(method: Callable[..., None], processor: Any, *args: Any, **options: Any) -> None:
        method(processor, *args, **options)
        if "kvpact.adapters.vllm" in repr(processor.vllm_config.kv_transfer_config):
            importlib.import_module("kvpact.adapters.vllm")

    wrap(InputProcessor, "__init__", create)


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
