"""Which weights the engine's blocks belong to, as the scheduler sees it.

Why it is safe: every key carries a fingerprint of all ranks' weights. Any sign of an update puts
it in doubt, and each worker takes it again before the next step that computes anything. If it has
changed, vLLM may still hold blocks and image embeddings of the old weights. The engine is then
`mixed`, and the store is neither read nor written until both caches have been cleared, because
whatever is computed on top of them belongs to no weights.
"""

import logging
import os
from typing import Protocol

from kvpact.adapters.fingerprint import fingerprint_replica
from kvpact.adapters.heads import join_pieces
from kvpact.adapters.vllm.messages import Fingerprint, Generation, StepPlan
from kvpact.client.generations import MAX_NAME_CHARS

MAX_AWAITED_CHECKS = 3  # fingerprints for which requests are held in a row

logger = logging.getLogger("vllm.kvpact")  # a child of vLLM's logger, so it shares its output


class Caches(Protocol):
    """vLLM's own caches of blocks and of embeddings."""

    def are_idle(self) -> bool: ...
    def clear(self) -> None: ...


class Weights:
    def __init__(
        self, generation: str, ranks: int, caches: Caches, *, in_pieces: bool = False
    ) -> None:
        self._join = join_pieces if in_pieces else list
        self.ranks = ranks
        self.generation = Generation(0, generation)
        self.fingerprint = b""
        self.version = 0  # rises with each new fingerprint or generation; keys last for one
        self.mixed = False
        self._salt = b""  # keeps this engine's blocks to itself
        self._caches = caches
        self._next_step = 1
        self._doubted_step = 0  # the first step after the latest sign of an update, if any
        self._digests = [b""] * ranks
        self._changed_steps = [0] * ranks  # when each rank first reported its present digest
        self._checked_steps = [-1] * ranks  # and when it last did
        self._awaited_checks = 0
        self._first_used_step: int | None = None  # since the caches were last cleared

    @property
    def in_doubt(self) -> bool:
        return min(self._checked_steps) < self._doubted_step

    @property
    def have_been_read(self) -> bool:
        """By every worker, which has then greeted too."""
        return all(self._digests)

    def doubt(self) -> None:
        """The weights may have changed since the last step was planned."""
        self._doubted_step = self._next_step

    def holds_requests(self) -> bool:
        """Whether new requests should sit out this step, for a fingerprint or for clearing.

        If doubts come faster than fingerprints, it does as if the weights had changed: an idle
        engine clears its caches, and then they are let in.
        """
        if self.mixed:
            return self._caches.are_idle()
        if self._is_starved():
            return self._caches.are_idle() and self._first_used_step is not None
        return self.in_doubt

    def _is_starved(self) -> bool:
        return self.in_doubt and self._awaited_checks >= MAX_AWAITED_CHECKS

    def name(self, generation: str) -> None:
        """An earlier name may come back. Its blocks are found if the fingerprint is back too."""
        if generation == self.generation.name:
            return
        if not generation.strip() or len(generation) > MAX_NAME_CHARS:
            raise ValueError(
                f"kvpact: a weight version is not blank and has at most {MAX_NAME_CHARS} "
                f"characters. This server stays in generation {self.generation.name!r}."
            )
        logger.info("kvpact: moving to generation %s", generation)
        self.generation = Generation(self.generation.number + 1, generation)
        self._rekey(salt=b"")

    def hide_stored_blocks(self) -> None:
        """Other replicas share the store, so this engine takes new keys and deletes nothing."""
        logger.warning(
            "kvpact: the external cache was reset. This server shares no blocks with others until "
            "it has other weights or another generation."
        )
        self._rekey(salt=os.urandom(16))

    def _rekey(self, salt: bytes) -> None:
        self._salt = salt
        self.fingerprint = fingerprint_replica([*self._join(self._digests), salt])
        self.version += 1

    def begin_plan(self, step: int, *, awake: bool, fills_cache: bool, held: bool) -> StepPlan:
        if not held:
            self._awaited_checks = 0
        suspect = self.mixed or self._is_starved()
        clearing = suspect and not fills_cache and self._caches.are_idle()
        if clearing:
            self._caches.clear()
            self.mixed, self._first_used_step = False, None
        if fills_cache and self._first_used_step is None:
            self._first_used_step = step
        self._next_step = step + 1
        return StepPlan(
            step,
            self._doubted_step,
            known_steps=self._changed_steps.copy(),
            may_fingerprint=awake and not self.mixed,
            clear_encoder_cache=clearing,
        )

    def note_fingerprint(self, taken: Fingerprint) -> None:
        self._checked_steps[taken.rank] = taken.step
        self._awaited_checks += taken.rank == 0
        if taken.digest == self._digests[taken.rank]:
            return
        as_launched = not self._digests[taken.rank] and not taken.updated
        self._digests[taken.rank], self._changed_steps[taken.rank] = taken.digest, taken.step
        self._rekey(salt=self._salt if as_launched else b"")
        if all(self._digests):
            logger.info("kvpact: all ranks' weights have fingerprint %s", self.fingerprint.hex())
        used_before = self._first_used_step is not None and self._first_used_step < taken.step
        if used_before and not self.mixed:
            self.mixed = True
            if not self._caches.are_idle():
                logger.warning(
                    "kvpact: running requests hold blocks of the old weights. The store is not "
                    "used until the engine is idle or its prefix cache is reset."
                )
