"""Whether a request's block hashes cover all that shapes its blocks."""

import math
import os
from contextlib import suppress
from pathlib import Path, PurePath

from vllm.config import VllmConfig
from vllm.lora.request import LoRARequest
from vllm.v1.request import Request

from kvpact.adapters.code import digest_files


class Inputs:
    """A hash covers an adapter's name and path, but a worker picks its weights by its id. So an id
    counts only while it has had one path, in every request and every load, and nothing has been
    loaded over it. And one path may have other files on another server, so those count too."""

    def __init__(self, config: VllmConfig, immutable_adapters: bool) -> None:
        self._immutable_adapters = immutable_adapters
        self._encodes_elsewhere = config.ec_transfer_config is not None
        lora = config.lora_config
        self._adapts_media = lora is not None and lora.enable_tower_connector_lora
        self._lookahead: int = config.num_prefill_lookahead_tokens
        self._paths: dict[int | str, str | None] = {}  # by id and by name; None if it has had two
        self._files: dict[int, str | None] = {}  # their digest, by id; None if they cannot be read
        self._first_pieces: dict[str, int] = {}  # of streamed input, in tokens

    def note_adapter(self, adapter: LoRARequest) -> None:
        for handle in (adapter.lora_int_id, adapter.lora_name):
            path = self._paths.setdefault(handle, adapter.lora_path)
            if adapter.load_inplace or path != adapter.lora_path:
                self._paths[handle] = None
        if self._immutable_adapters and adapter.lora_int_id not in self._files:
            self._files[adapter.lora_int_id] = _digest_files(adapter)

    def unhashed(self, request: Request) -> list[str]:
        """What shapes the request's blocks, and is to be added to its salt."""
        files = request.lora_request and self._files.get(request.lora_request.lora_int_id)
        return [files] if files else []

    def arrive(self, request: Request) -> None:
        if request.lora_request is not None:
            self.note_adapter(request.lora_request)
        if request.resumable:
            self._first_pieces[request.request_id] = request.num_prompt_tokens

    def forget(self, request_id: str) -> None:
        self._first_pieces.pop(request_id, None)

    def is_cacheable(self, request: Request) -> bool:
        """Whether it may use the store. That can end while it runs."""
        if request.mm_features and self._encodes_elsewhere:  # by weights that we cannot see
            return False
        return self.sound_tokens(request) == math.inf

    def sound_tokens(self, request: Request) -> float:
        """How many of its leading tokens are computed as they are hashed."""
        if not self._has_known_adapter(request):
            return 0
        # Each later piece of streamed input rewrites a token that was hashed already.
        return self._first_pieces.get(request.request_id, math.inf) - self._lookahead

    def _has_known_adapter(self, request: Request) -> bool:
        if (adapter := request.lora_request) is None:
            return True
        handles = [adapter.lora_int_id]
        if request.mm_features and self._adapts_media:  # vLLM keeps embeddings by the name alone
            handles.append(adapter.lora_name)
        return bool(self.unhashed(request)) and all(self._paths.get(each) for each in handles)


def _digest_files(adapter: LoRARequest) -> str | None:
    """Of those that vLLM reads. None unless they are in a folder of this machine."""
    folder = Path(os.path.expanduser(adapter.lora_path))
    with suppress(OSError, ValueError):
        files = {PurePath(file.name): file for file in folder.glob("adapter_*")}
        has_weights = any(name.stem == "adapter_model" for name in files)
        is_readable = all(os.access(file, os.R_OK) for file in files.values())
        if has_weights and is_readable and not getattr(adapter, "tensorizer_config_dict", None):
            return digest_files(files).hex()
    return None
