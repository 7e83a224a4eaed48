"""The narrow interface between an executor and a store.

The executor keeps the queues, windows, timeouts and health. A backend says which node owns a
place, moves batches, and passes verdicts on. Everything is called on the loop's thread, and a
backend never calls its listener back from inside one of these calls.

A node has two lanes: one for the slices of offloads, and one for all else. A backend may give
them a link each or let them share one.
"""

from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import IntEnum, auto
from operator import itemgetter
from typing import Protocol, TypeVar

from msgspec import Struct, field

from kvpact.backends._blocks import mix_salts
from kvpact.identity import ID_BYTES, split_ids
from kvpact.memory import Region
from kvpact.wire.links import Network
from kvpact.wire.store_messages import Identify, Offload, Part, Reach
from kvpact.wire.transfer import Payload, pack_spans

NOTES_BYTES = 64 << 10
MAX_CLAIM_ATTEMPTS = 50

T = TypeVar("T")

_NO_NUMBERS, _NO_CODES = array("Q"), bytearray()


class Step(IntEnum):
    """What a batch asks of its node. Each comment gives the answers that are not negative."""

    CLAIM = auto()  # HIT with the write's stamp, STAGED to send the slice, RIVAL_WRITE to ask again
    PUT = auto()  # STAGED; for the last slice STORED, or HIT if an `if_absent` rival was first
    GET = auto()  # HIT with the write's stamp, once the slice is in its slot and its checksum good
    LOOKUP = auto()  # HIT
    OFFER = auto()  # a claim that brings its slices: as CLAIM, but STAGED and STORED as for PUT
    WALK = auto()  # a Reach for all the task's blocks


CLAIM, PUT, GET, LOOKUP, OFFER, WALK = Step  # `Step.GET` is a slow lookup on Python 3.11

Run = tuple[int, int, int]
"""Blocks that live on one node: the place that chooses it, and their start and stop positions."""


class Slots:
    """Memory in equal slots, as a source and a target for slices."""

    def __init__(self, region: Region, spans: Sequence[tuple[int, int, int]]) -> None:
        self.region = region
        self.spans = spans
        self.slice_bytes = sum(length for _, length, _ in spans)
        self._packed_spans = pack_spans(spans)

    def payload(self, slots: Sequence[int], sums: "array[int]") -> Payload:
        return Payload(self.region, (self._packed_spans, slots), self.slice_bytes, sums, True)


class Task(Struct, eq=False, gc=False):
    """One rank's I/O for one operation. Lists have one entry for each of its positions."""

    handle: int
    part: Part
    packed_ids: bytes  # of its blocks, end to end
    hashes: "array[int]"  # the first 64 bits of each block's id
    slots: Sequence[int]
    offload: Offload | None
    codes: bytearray  # they start as NODE_UNHEALTHY, which stays where nothing is sent
    stamps: "array[int]"
    runs: Sequence[Run] = ()  # they cover the positions in order; none means plain blocks
    placed: bool = False  # the keys come from a match
    pool: Slots | None = None  # the memory that `slots` index; `start` fills in the rank's pool
    counts: bool = False  # true on the one rank whose reload the node counts as a use

    # The rest belongs to the dispatcher.
    identity: Identify | None = None  # for the node's report of what it holds
    map_version: int = 0
    started_s: float = 0.0
    if_absent: bool = False  # its slices follow a claim
    patient: bool = True  # still willing to wait for rivals' verdicts
    cancelled: bool = False
    batches: "dict[Batch, None]" = field(default_factory=dict)  # that the task still waits for
    unclaimed: "list[Batch]" = field(default_factory=list)  # until the first node's claim is won
    nodes: dict[str, Sequence[int]] = field(default_factory=dict)  # an offload's positions on each
    held_s: dict[str, float] = field(default_factory=dict)  # see `executor.holds`

    _blocks: list[bytes] | None = None

    @property
    def blocks(self) -> list[bytes]:
        """The ids one by one, which costs an object for each."""
        self._blocks = self._blocks or split_ids(self.packed_ids)
        return self._blocks

    def for_verdict(self, with_ids: bool) -> "Task":
        """Only what `Backend.settle` needs. Whole tasks that were kept for seconds would leave the
        next ones no memory that is still in a cache."""
        ids, none = self.packed_ids if with_ids else b"", _NO_NUMBERS
        kept = Task(self.handle, self.part, ids, none, (), self.offload, _NO_CODES, none)
        kept.placed, kept.nodes = self.placed, self.nodes
        return kept

    def ids_at(self, positions: Sequence[int]) -> bytes:
        """End to end."""
        first, last = positions[0], positions[-1]
        if last - first + 1 == len(positions):
            return self.packed_ids[first * ID_BYTES : (last + 1) * ID_BYTES]
        return b"".join(pick(self.blocks, positions))


class Batch(Struct, eq=False, gc=False):
    task: Task
    node: str
    step: Step
    positions: Sequence[int]  # rising, and a range where they have no gap
    attempts: int = 0  # claims that met a rival; a backend sets the most if asking again is useless
    queued_s: float = 0.0
    deferred: bool = False  # a read, of which the node has said that it waits for a verdict


def pick(values: Sequence[T], positions: Sequence[int]) -> Sequence[T]:
    """The values at the positions, with no loop in Python."""
    first, last = positions[0], positions[-1]
    if last - first + 1 == len(positions):
        return values[first : last + 1]
    picked: Sequence[T] = itemgetter(*positions)(values)
    return picked


def salts(
    task: Task, positions: Sequence[int], stamps: Sequence[int], first_stamp: int = 0
) -> "array[int]":
    """What is mixed into each checksum, so that the bytes of another block, write or rank fail:
    the block's hash, the rank, and the write's stamp, which is counted from `first_stamp`."""
    mixed = array("Q", pick(task.hashes, positions) if positions else ())
    mix_salts(mixed, array("Q", stamps), first_stamp, task.part.rank)
    return mixed


class Listener(Protocol):
    def answered(self, node: str) -> None:
        """A probe succeeded, so batches may be sent."""

    def failed(self, node: str, cause: str, final: bool) -> None:
        """A probe failed or a link broke. `final` means a wrong secret, version or setup."""

    def finished(self, batch: Batch, block_codes: bytes, stamps: Sequence[int]) -> None:
        """One code for each position, and for CLAIM, OFFER and GET one stamp."""

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        """The end of a WALK. None if the node cannot say."""

    def written_to(self, node: str) -> None:
        """The backend has sent something of its own on the node's link. Unless a probe follows, TCP
        could be retrying it, ever more slowly, when the link is next needed."""

    def nodes_changed(self) -> None: ...


@dataclass(frozen=True)
class Context:
    network: Network
    slots: Slots  # the rank's pool; every task's pool has slices of the same size
    listener: Listener
    notes: memoryview  # NOTES_BYTES that start as zeroes and outlive the executor's process


class Backend(Protocol):
    @property
    def nodes(self) -> Sequence[str]: ...

    @property
    def owners(self) -> Sequence[str]:
        """A place belongs to `owners[place % len(owners)]`. Empty while `nodes` is."""

    @property
    def version(self) -> int:
        """Of `owners`, where nodes check it."""

    @property
    def obstacle(self) -> str:
        """Why `nodes` is empty, while it is."""

    @property
    def scope(self) -> str:
        """The store's part in every block's identity."""

    @property
    def offers(self) -> bool:
        """Whether it has the step OFFER."""

    @property
    def settles_by_id(self) -> bool:
        """Whether a verdict names the blocks, and not just their offload."""

    def places(self, task: Task) -> Sequence[int]:
        """The place of each of a task's plain blocks."""

    def probe(self, node: str) -> None:
        """Open the links that the node lacks, and make a round trip. It may be called again
        while one is under way, which a backend can take as a reason to try a second path."""

    def looking_up(self, node: str) -> bool:
        """Whether the probe waits for somebody other than the node, such as a name server."""

    def tick(self) -> None:
        """Called every few tens of milliseconds while a probe or a batch is under way."""

    def send(self, batch: Batch) -> None:
        """Start a batch on a node that has answered. It ends in `finished` or `reached`, unless
        it is lost to `cut` or `reset`."""

    def settle(self, node: str, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        """Publish or abort an offload's writes, and call `done` once the node has. Any rank may
        repeat it."""

    def hold(self, node: str, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        """Keep these offloads' staged writes from expiring. `done` is told, for each, whether
        the node still had them."""

    def progress(self, node: str, writes: bool) -> int:
        """A count that grows with the bytes moved for a lane's oldest batches."""

    def abandon(self, batch: Batch) -> bool:
        """Stop touching a sent batch's slots, if that costs no link. It still ends as usual."""

    def cut(self, batch: Batch) -> list[Batch]:
        """Close the link that carries a sent batch, silently. Returns the batches lost with it,
        none of which touches a slot any more. Nothing is sent until a probe has succeeded."""

    def reset(self, node: str) -> None:
        """Drop the node's links and batches, silently. Afterwards none of them touches a slot."""
