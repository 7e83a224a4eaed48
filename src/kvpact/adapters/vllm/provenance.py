"""Which of vLLM's cached blocks are known to hold what their hashes say.

vLLM gives a block its hash when it plans to fill it, and later requests take it on trust. A block
is *sound* only if the connector saw it filled, by a planned step or by its own reload, for a
request whose earlier blocks are sound too. Nothing is offloaded from the first other block on.
Such a block may have been loaded by another connector, rewritten by streamed input, or
computed with an adapter that was swapped, or in a step that vLLM gets wrong (`stages.py`).
"""

import functools
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.request import Request

from kvpact.adapters.vllm.stages import Miscomputed


@dataclass(slots=True)
class _Admission:
    request: Request
    local_tokens: int
    reload_tokens: int = 0
    sound_tokens: float = math.inf  # at most


class _Hashed(NamedTuple):
    """A block that vLLM has given a hash."""

    block: Any
    hash: bytes
    end: int  # of its tokens, in the request


class Provenance:
    """`sound_tokens` counts a request's leading tokens that are computed as they are hashed."""

    def __init__(
        self,
        cache: KVCacheManager,
        sound_tokens: Callable[[Request], float],
        miscomputed: Miscomputed,
    ) -> None:
        self._miscomputed = miscomputed
        self._managers = cache.coordinator.single_type_managers
        self._pool = cache.block_pool
        self._sound_tokens = sound_tokens
        # By block id. A block that is hashed again has another hash object, even if an equal one.
        self._sound_hashes: dict[int, bytes] = {}
        self._sound_prefixes: dict[str, float] = {}  # by request
        self._disowned: set[str] = set()  # requests whose blocks no other may hit
        self._asked: dict[str, _Admission] = {}
        self._admitted: dict[str, _Admission] = {}  # in this step
        self._unfilled: list[tuple[Request, list[_Hashed]]] = []  # in this step, in vLLM's order
        give_hashes = self._pool.cache_full_blocks

        @functools.wraps(give_hashes)
        def give_and_note_hashes(**call: Any) -> None:
            give_hashes(**call)
            self._note_hashes(**call)

        self._pool.cache_full_blocks = give_and_note_hashes

    def sound_prefix(self, request_id: str) -> float:
        """How many of a request's tokens come before its first block that is not sound."""
        return self._sound_prefixes.get(request_id, 0)

    def note_start(self, request: Request) -> None:
        """It may have been preempted, and then starts from other blocks."""
        self._sound_prefixes.pop(request.request_id, None)
        self._disowned.discard(request.request_id)
        self._miscomputed.note_start(request.request_id)

    def note_question(self, request: Request, local_tokens: int) -> None:
        self._asked[request.request_id] = _Admission(request, local_tokens)

    def note_admission(self, request: Request, reload_tokens: int) -> None:
        if admission := self._asked.pop(request.request_id, None):
            admission.reload_tokens = reload_tokens
            self._admitted[request.request_id] = admission

    def forget(self, request_id: str) -> None:
        self._asked.pop(request_id, None)
        self._admitted.pop(request_id, None)
        self._sound_prefixes.pop(request_id, None)
        self._disowned.discard(request_id)

    def disown_cache(self) -> None:
        """No later request hits a block that is cached now. Those that run keep theirs."""
        self._pool.evict_blocks(set(range(self._pool.num_gpu_blocks)))
        self._sound_hashes.clear()
        self._disowned = set(self._sound_prefixes)

    def end_step(self, scheduled_tokens: Mapping[str, int]) -> None:
        """In vLLM's order, since a request can hit the blocks of one just before it."""
        for request in self._miscomputed.plan_step(scheduled_tokens):
            if admission := self._admitted.get(request.request_id):
                admission.sound_tokens = request.num_computed_tokens
            sound = min(self.sound_prefix(request.request_id), request.num_computed_tokens)
            self._sound_prefixes[request.request_id] = sound
        for request, hashed in self._unfilled:
            self._judge(request.request_id)
            filled = request.num_computed_tokens + scheduled_tokens.get(request.request_id, 0)
            self._vouch(request, [each for each in hashed if each.end <= filled])
            # vLLM took the request out of the step again, and would itself answer from these.
            empty = (each for each in hashed if each.end > filled)
            self._pool.evict_blocks({b.block_id for b, given, _ in empty if b.block_hash is given})
        self._unfilled.clear()
        for request_id in list(self._admitted):
            self._judge(request_id)

    def _note_hashes(
        self,
        request: Request,
        blocks: list[Any],
        num_cached_blocks: int,
        num_full_blocks: int,
        block_size: int,
        **_: object,
    ) -> None:
        hashed = [
            _Hashed(block, block.block_hash, count * block_size)
            for count, block in enumerate(
                blocks[num_cached_blocks:num_full_blocks], num_cached_blocks + 1
            )
            if block.block_hash is not None
        ]
        if request.request_id in self._disowned:
            self._pool.evict_blocks({each.block.block_id for each in hashed})
        # After a reload, and with asynchronous scheduling, the hash comes after the bytes.
        elif request.num_computed_tokens >= num_full_blocks * block_size:
            self._vouch(request, hashed)
        else:
            self._unfilled.append((request, hashed))

    def _vouch(self, request: Request, filled: list[_Hashed]) -> None:
        tokens = min(self.sound_prefix(request.request_id), self._sound_tokens(request))
        self._sound_hashes |= {b.block_id: given for b, given, end in filled if end <= tokens}

    def _judge(self, request_id: str) -> None:
        """Decide on a request that was admitted in this step, if that is still to do."""
        if (admission := self._admitted.pop(request_id, None)) is None:
            return
        local_tokens = admission.local_tokens
        # vLLM tells a connector only of its own load, but counts any load as computed.
        if admission.request.num_computed_tokens > local_tokens + admission.reload_tokens:
            return
        unsound = (
            index * manager.block_size
            for manager in self._managers
            for index, block in enumerate(manager.req_to_blocks.get(request_id, ()))
            if (index + 1) * manager.block_size <= local_tokens and not self._is_sound_block(block)
        )
        self._sound_prefixes[request_id] = min([admission.sound_tokens, *unsound])

    def _is_sound_block(self, block: Any) -> bool:
        """A null block stands for one that has left its window, and is not read."""
        return (
            bool(block.is_null) or self._sound_hashes.get(block.block_id, b"") is block.block_hash
        )
