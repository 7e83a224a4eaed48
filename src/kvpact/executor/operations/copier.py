"""Stores the blocks of a hot prefix again, at the places that a match has named, in a store
whose servers cannot do that themselves. That is Valkey.

It is a reload into a private buffer and an offload from there to each place, all agreed like a
scheduler's own. So a copy is whole, has passed its first writer's checksums, and keeps its
generation and its stamp: it is the same write, which a withdrawal revokes wherever it lies. No slot
of the pool takes part, since those are the scheduler's again once their completion is taken.

Every rank starts on the same log entry and goes on by the same verdicts. If ranks ever differ, an
operation fails and the job ends; a later match asks again.
"""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from kvpact.backends.slices import Slots
from kvpact.executor.matching.placing import Copy
from kvpact.ipc.records import OFFLOAD, RELOAD
from kvpact.protocol import codes
from kvpact.protocol.terms import Terms

BUFFER_BYTES = 8 << 20
MAX_BUFFER_SLOTS = 256
STEP_BITS = 16  # an operation's id is its job's log index, and then its step

_Block = tuple[int, int, int, int]
"""A place, a position, a slot and a stamp."""


@dataclass(frozen=True, slots=True)
class CopyStep:
    """One operation on the private buffer."""

    op_id: int
    kind: int
    generation: bytes
    terms: Terms | None
    places: list[int]
    names: list[bytes]
    slots: list[int]
    stamps: list[int]
    buffer: Sequence[Slots]  # for each of the executor's ranks


@dataclass(slots=True)
class _CopyJob:
    op_id: int
    generation: bytes
    terms: Terms | None
    names: Sequence[bytes]  # by position in the chain
    slots: int  # as many on every rank
    left: deque[Copy]
    loading: dict[int, list[Copy]]  # by position, in the order of the slots
    storing: dict[int, set[_Block]] = field(default_factory=dict)  # by place
    stored_any: bool = False  # of the blocks that were last loaded


class Copier:
    def __init__(
        self, new_buffer: Callable[[int], Sequence[Slots]], run: Callable[[CopyStep], None]
    ) -> None:
        """`new_buffer` is given a count of slots. `run` must lead to one call of `ended`."""
        self._new_buffer = new_buffer
        self._run = run
        self._buffers: dict[int, Sequence[Slots]] = {}  # at most one, by its slots
        self._job: _CopyJob | None = None

    def start(
        self,
        index: int,
        generation: bytes,
        terms: Terms | None,
        names: Sequence[bytes],
        copies: list[Copy],
        widest: int,
    ) -> None:
        """Start on the copies, unless others are under way. `widest` is the largest slice size."""
        if self._job is None:
            slots = max(1, min(BUFFER_BYTES // widest, MAX_BUFFER_SLOTS))
            op_id = index << STEP_BITS
            self._job = _CopyJob(op_id, generation, terms, names, slots, deque(copies), {})
            self._load(self._job)

    def ended(self, verdict: bytes) -> None:
        job = self._job
        assert job
        if job.loading:
            self._sort(job, verdict)
        else:
            job.stored_any |= codes.any_yes(verdict)
        if verdict[0] == codes.CANCELLED:
            self._job = None
        elif job.storing:
            self._step(job, OFFLOAD, sorted(job.storing.pop(next(iter(job.storing)))))
        elif job.left and job.stored_any:
            self._load(job)
        else:
            self._job = None

    def _load(self, job: _CopyJob) -> None:
        while job.left and (len(job.loading) < job.slots or job.left[0].position in job.loading):
            copy = job.left.popleft()
            job.loading.setdefault(copy.position, []).append(copy)
        sources = [copies[0] for copies in job.loading.values()]
        self._step(
            job, RELOAD, [(c.source, c.position, slot, c.stamp) for slot, c in enumerate(sources)]
        )

    def _sort(self, job: _CopyJob, verdict: bytes) -> None:
        loaded, job.loading, job.stored_any = job.loading.values(), {}, False
        # A negative verdict may have one code for all.
        for slot, (copies, code) in enumerate(zip(loaded, verdict, strict=False)):
            for copy in copies if code == codes.HIT else ():
                block = copy.target, copy.position, slot, copy.stamp
                job.storing.setdefault(copy.target, set()).add(block)

    def _step(self, job: _CopyJob, kind: int, blocks: list[_Block]) -> None:
        if job.slots not in self._buffers:
            self._buffers = {job.slots: self._new_buffer(job.slots)}
        job.op_id += 1
        places, positions, slots, stamps = map(list, zip(*blocks, strict=True))
        names, buffer = [job.names[position] for position in positions], self._buffers[job.slots]
        call = job.op_id, kind, job.generation, job.terms
        self._run(CopyStep(*call, places, names, slots, stamps, buffer))
