"""Keeps what another connector has loaded out of the store, under vLLM's MultiConnector.

Such a block may come from other weights, or be another server's mistake, and so may every block
that is computed on top of it. None of them may be stored under this engine's fingerprint. vLLM's
prefix cache passes them on to later requests, so the mark goes with the block until it is reused.
"""

import functools
from dataclasses import dataclass
from typing import Any

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.request import Request


@dataclass(slots=True)
class _Admission:
    request: Request
    local_tokens: int
    reload_tokens: int = 0


class ForeignBlocks:
    def __init__(self, cache: KVCacheManager) -> None:
        self._managers = cache.coordinator.single_type_managers
        self._marked: set[int] = set()  # block ids
        self._requests: dict[str, int] = {}  # that have such blocks: the tokens of their local hit
        self._asked: dict[str, _Admission] = {}
        self._admitted: list[_Admission] = []  # in this step
        allocate = cache.block_pool.get_new_blocks

        @functools.wraps(allocate)
        def allocate_unmarked(*args: Any, **kwargs: Any) -> Any:
            blocks = allocate(*args, **kwargs)
            self._marked.difference_update(block.block_id for block in blocks)
            return blocks

        cache.block_pool.get_new_blocks = allocate_unmarked

    def __contains__(self, request_id: str) -> bool:
        return request_id in self._requests

    def note_question(self, request: Request, local_tokens: int) -> None:
        self._asked[request.request_id] = _Admission(request, local_tokens)

    def note_admission(self, request: Request, reload_tokens: int) -> None:
        if admission := self._asked.pop(request.request_id, None):
            admission.reload_tokens = reload_tokens
            self._admitted.append(admission)

    def forget(self, request_id: str) -> None:
        self._asked.pop(request_id, None)
        self._requests.pop(request_id, None)

    def end_step(self) -> None:
        """In vLLM's order, since a request can hit the blocks of one just before it."""
        for request_id in self._requests:
            self._mark(request_id)
        for admission in self._admitted:
            request, local_tokens = admission.request, admission.local_tokens
            # vLLM tells a connector only of its own load, but counts any load as computed.
            loaded = request.num_computed_tokens > local_tokens + admission.reload_tokens
            if loaded or self._has_marked(request.request_id):
                self._requests[request.request_id] = local_tokens
                self._mark(request.request_id)
            else:
                self._requests.pop(request.request_id, None)  # it was preempted, and starts afresh
        self._admitted.clear()

    def _has_marked(self, request_id: str) -> bool:
        tables = (manager.req_to_blocks.get(request_id, ()) for manager in self._managers)
        return any(block.block_id in self._marked for table in tables for block in table)

    def _mark(self, request_id: str) -> None:
        """Its blocks after the local hit, from the newest back to those marked earlier."""
        for manager in self._managers:
            table = manager.req_to_blocks.get(request_id, ())
            first = self._requests[request_id] // manager.block_size
            for index in reversed(range(first, len(table))):
                block = table[index]
                if block.is_null or block.block_id in self._marked:
                    break
                self._marked.add(block.block_id)
