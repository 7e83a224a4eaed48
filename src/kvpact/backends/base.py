"""The narrow interface between an executor and a store.

The executor keeps the queues, windows, timeouts and health. A backend routes blocks, moves
batches, and passes verdicts on. Everything is called on the loop's thread.
"""

from array import array
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum, auto
from typing import Protocol

from msgspec import Struct, field

from kvpact.memory import Region
from kvpact.sizes import Extent
from kvpact.wire.handshake import Network
from kvpact.wire.store_messages import Offload, Part
from kvpact.wire.transfer import Payload

NOTES_BYTES = 64 << 10


class Step(IntEnum):
    CLAIM = auto()  # HIT with the write's stamp, STAGED to send the slice, RIVAL_WRITE to ask again
    PUT = auto()  # STAGED, or STORED from the rank whose slice completed the write
    GET = auto()  # HIT with the write's stamp, once the slice is in its slot and its checksum good
    LOOKUP = auto()  # HIT


CLAIM, PUT, GET, LOOKUP = Step  # `Step.GET` is a slow lookup on Python 3.11

Run = tuple[int, int, int]
"""Blocks that live on one node: the place that chooses it, and their start and stop positions."""


class Task(Struct, eq=False, gc=False):
    """One rank's I/O for one operation."""

    handle: int
    part: Part
    blocks: list[bytes]
    hashes: "array[int]"  # 64 bits of each block's id
    slots: Sequence[int]
    offload: Offload | None
    codes: bytearray
    stamps: "array[int]"
    runs: Sequence[Run] = ()  # they cover the positions in order; none means plain blocks
    placed: bool = False  # the keys come from a match
    pool: "Slots | None" = None  # the memory that `slots` index, if not the rank's pool
    counts: bool = True  # true on the one rank whose reload the node counts as a use
    map_version: int = 0
    batches: int = 0  # queued or in flight
    patient: bool = True  # still willing to wait for rivals' verdicts
    cancelled: bool = False
    unclaimed: dict[str, list[int]] = field(default_factory=dict)  # positions, by node
    nodes: set[str] = field(default_factory=set)  # that have heard of this offload


class Batch(Struct, eq=False, gc=False):
    task: Task
    node: str
    step: Step
    positions: list[int]
    attempts: int = 0


class Slots:
    """The rank's pool, as a source and a target for slices."""

    def __init__(self, region: Region, spans: Sequence[tuple[int, int, int]]) -> None:
        self.region = region
        self.spans = spans
        self.slice_bytes = sum(length for _, length, _ in spans)

    def extents(self, slots: Sequence[int]) -> list[Extent]:
        return [(at + slot * step, length) for slot in slots for at, length, step in self.spans]

    def payload(self, slots: Sequence[int], sums: "array[int]") -> Payload:
        return Payload(self.region, self.extents(slots), self.slice_bytes, sums, len(self.spans))


def salts(task: Task, positions: Sequence[int], stamps: Sequence[int]) -> "array[int]":
    """What is mixed into each checksum, so that the bytes of another block, write or rank fail."""
    hashes, rank = task.hashes, task.part.rank << 32
    return array("Q", [hashes[p] ^ s ^ rank for p, s in zip(positions, stamps, strict=True)])


class Listener(Protocol):
    def answered(self, node: str) -> None:
        """A probe succeeded."""

    def failed(self, node: str, cause: str, final: bool) -> None:
        """A probe failed or a link broke. `final` means a wrong secret, version or setup."""

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int]) -> None:
        """One code for each position, and for CLAIM and GET one stamp."""

    def nodes_changed(self) -> None: ...


@dataclass(frozen=True)
class Context:
    network: Network
    slots: Slots
    listener: Listener
    notes: memoryview  # NOTES_BYTES that start as zeroes and outlive the executor's process


class Backend(Protocol):
    @property
    def nodes(self) -> Sequence[str]: ...

    @property
    def obstacle(self) -> str:
        """Why `nodes` is empty, while it is."""

    @property
    def scope(self) -> str:
        """The store's part in every block's identity."""

    def route(self, task: Task) -> list[str]:
        """Each block's node. Called only while `nodes` is not empty."""

    def probe(self, node: str) -> None:
        """Connect if need be and make one round trip, after all that was sent before."""

    def send(self, batch: Batch) -> None:
        """Start a batch on a node that has answered. It ends in `finished`, unless `reset`."""

    def settle(self, node: str, task: Task, verdict: bytes) -> None:
        """Publish or abort an offload's writes. May be repeated, by any rank."""

    def progress(self, node: str) -> int:
        """A count that grows with the bytes moved for the oldest batches."""

    def reset(self, node: str) -> None:
        """Drop the node's links and batches, silently. Afterwards none of them touches a slot."""
