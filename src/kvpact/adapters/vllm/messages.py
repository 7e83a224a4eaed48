"""What the scheduler and the workers tell each other.

A `StepPlan` and a `StepReport` travel with one of vLLM's steps. A `Call`, an `Outcome` and a
`Doubt` take the line in `line.py`, so that they wait for no step.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)

from kvpact import ChainEnd
from kvpact.adapters.terms import EngineTerms

Page = tuple[int, int]  # where a block is in vLLM's cache: its group of layers, and its id there
DROPPED: Page = (-1, 0)  # a block that has left its layers' window, and that vLLM no longer has


class Generation(NamedTuple):
    """A name may come back, so the switches are numbered."""

    number: int
    name: str


class EndCheck(Struct):
    """Has a match learn whether any stored block of its chain outlasts `expire_s`."""

    expire_s: float
    spare_keys: Sequence[bytes]


class Match(Struct, tag=True):
    op_id: int
    generation: Generation
    hashes: Sequence[bytes]
    after: ChainEnd | None
    deadline_s: float | None
    reported_step: int = 0  # the last whose report the scheduler had
    tenant: str | None = None
    retain_s: float | None = None
    wait_s: float | None = None
    ends: EndCheck | None = None


class Cancel(Struct, tag=True):
    """Ends a match that waits. Its outcome comes as usual."""

    op_id: int


class Amend(Struct, tag=True):
    """A lookup that gives its hits the retention of `terms`."""

    op_id: int
    generation: Generation
    keys: Sequence[bytes]
    terms: EngineTerms
    slots: Sequence[int] = ()  # one for each key, if the hits are to get a second copy


Call = Match | Cancel | Amend


class PlannedReload(NamedTuple):
    """All that one request waits for. The workers move it in pieces, with ids from `op_id` on."""

    op_id: int
    generation: Generation
    request_id: str
    keys: Sequence[bytes]  # exact ones, or else spare ones
    pages: Sequence[Page]
    piece_blocks: int
    deadline_s: float
    tenant: str | None


class PlannedOffload(NamedTuple):
    """It may carry the blocks of several requests that have the same terms, and no tenant."""

    op_id: int
    generation: Generation
    keys: Sequence[bytes]
    pages: Sequence[Page]
    slots: range  # in the host pool
    terms: EngineTerms
    age_s: float | None = None  # of their request when the step was planned, if it has a tenant


@dataclass
class StepPlan(KVConnectorMetadata):
    """One step's orders to every worker."""

    step: int
    doubted_step: int  # a fingerprint taken before this step may be out of date
    known_steps: list[int]  # by rank: when it took the fingerprint that this plan's keys carry
    may_fingerprint: bool  # the weights are resident, and the answer is of use
    clear_encoder_cache: bool  # only in a step that computes nothing
    reloads: list[PlannedReload] = field(default_factory=list)
    offloads: list[PlannedOffload] = field(default_factory=list)
    # An offload reads free blocks, which another connector may fill as soon as this step is over.
    await_copies: bool = False
    # Reloads given up, by request: the ids of the blocks to recompute, or None to start again.
    abandoned: dict[str, list[int] | None] = field(default_factory=dict)


class Outcome(Struct, tag=True):
    """One rank is done with an operation."""

    op_id: int
    # Of a match, the leading blocks that it found. Of a reload, the leading blocks that are now in
    # vLLM's cache. Of an offload, the blocks that the store now has.
    blocks: int = 0
    decisive: bool = True  # no other rank's outcome can change the answer
    late: bool = False  # a reload's deadline cut it short, or it was shed
    fillers: Sequence[int] = ()  # which of a reload's `blocks` are no real ones
    retry_after_s: float = 0.0
    # Of a match that placed its chain. Only rank 0 sends them, since all ranks have the same.
    keys: Sequence[bytes] = ()
    end: ChainEnd | None = None
    not_retained: int = 0  # of `blocks`, although that was asked for. Likewise only from rank 0
    miss_cause: str | None = None  # of a match
    is_outlasted: bool | None = None  # the answer to its `EndCheck`, if the store gave one
    took_s: float = 0.0  # a reload, with its wait for the pool
    unconfirmed: Sequence[int] | None = None  # which of an `Amend`'s keys. None stands for all


class Doubt(Struct, tag=True):
    """A worker has seen an update, which no step has reported yet. It says so before it matches,
    so that the request is not admitted on top of vLLM's own blocks of the old weights."""

    rank: int


class Fingerprint(NamedTuple):
    """A rank's weights, as they were when `step` began."""

    rank: int
    step: int
    digest: bytes
    updated: bool  # something has loaded weights since the launch


class WorkerGreeting(NamedTuple):
    """A worker's end of the line, and its host pool."""

    address: str
    key: bytes
    offload_slots: int  # the first slots of the pool, which the scheduler hands out
    reload_slots: int  # the rest, which the worker does
    slice_bytes: int
    namespace: tuple[str, ...] = ()


@dataclass
class StepReport(KVConnectorWorkerMetadata):
    """What the workers learned in one step."""

    step: int
    fingerprints: list[Fingerprint] = field(default_factory=list)
    greetings: list[WorkerGreeting] = field(default_factory=list)  # in each worker's first report
    doubts_weights: bool = False  # a worker saw an update, and could not take a fingerprint yet
    identity: str = ""  # the executors', if it is new

    def aggregate(self, other: "StepReport") -> "StepReport":
        return StepReport(
            self.step,
            self.fingerprints + other.fingerprints,
            self.greetings + other.greetings,
            self.doubts_weights or other.doubts_weights,
            self.identity or other.identity,
        )
