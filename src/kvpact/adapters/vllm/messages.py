"""What the scheduler and the workers tell each other, through vLLM's own channels."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)

from kvpact import ChainEnd, Kind


@dataclass
class PoolShape(KVConnectorHandshakeMetadata):
    """A worker's host pool, sent at start."""

    slots: int
    slice_bytes: int


Page = tuple[int, int]  # where a block is in vLLM's cache: its group of layers, and its id there
DROPPED: Page = (-1, 0)  # a block that has left its layers' window, and that vLLM no longer has


class Operation(NamedTuple):
    """The same on every rank. A match has hashes for keys, and no pages or slots."""

    op_id: int
    kind: Kind
    request_id: str  # an offload may carry other requests' blocks too
    keys: Sequence[bytes]
    pages: Sequence[Page] = ()
    slots: range = range(0)  # in the host pool
    after: ChainEnd | None = None  # where a match goes on from


@dataclass
class Plan(KVConnectorMetadata):
    """One step's orders to every worker."""

    step: int
    generation: str
    doubted_step: int  # a fingerprint taken before this step may be out of date
    known_steps: list[int]  # by rank: when it took the fingerprint that this plan's keys carry
    may_fingerprint: bool  # the weights are resident, and the answer is of use
    clear_encoder_cache: bool  # only in a step that computes nothing
    operations: list[Operation] = field(default_factory=list)
    # Reloads given up, by request: the ids of the blocks to recompute, or None to start again.
    abandoned: dict[str, list[int] | None] = field(default_factory=dict)


class Outcome(NamedTuple):
    """One rank is done with an operation and its slots. A reloaded hit is in vLLM's cache."""

    op_id: int
    leading_hits: int = 0
    decisive: bool = True  # no other rank's outcome can change the answer
    retry_after_s: float = 0.0
    # Of a match that placed its chain. Only rank 0 sends them, since all ranks have the same.
    keys: Sequence[bytes] = ()
    end: ChainEnd | None = None


class Fingerprint(NamedTuple):
    """A rank's weights, as they were when `step` began."""

    rank: int
    step: int
    digest: bytes


@dataclass
class Report(KVConnectorWorkerMetadata):
    """What the workers finished in one step."""

    outcomes: list[Outcome] = field(default_factory=list)
    fingerprints: list[Fingerprint] = field(default_factory=list)
    doubts_weights: bool = False  # a worker saw an update, and could not take a fingerprint yet

    def aggregate(self, other: "Report") -> "Report":
        return Report(
            self.outcomes + other.outcomes,
            self.fingerprints + other.fingerprints,
            self.doubts_weights or other.doubts_weights,
        )
