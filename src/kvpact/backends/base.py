"""The narrow interface between an executor and a store.

The executor keeps the operations, their deadlines and the nodes' health. A `Backend` says which
node owns a place, and gives a `NodeClient` for each, which moves batches and passes verdicts on.
Everything is called on the loop's thread, and the listener is never called back from inside a call.
"""

from array import array
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from enum import IntEnum, auto
from math import inf
from operator import itemgetter
from typing import Protocol, TypeVar

from msgspec import Struct, field

from kvpact.backends._blocks import mix_salts
from kvpact.backends.placement import Maps
from kvpact.backends.serials import Serials
from kvpact.keys.chains import Groups
from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.memory import Region
from kvpact.net.links import Network
from kvpact.net.transfer import Payload, pack_spans
from kvpact.protocol import codes
from kvpact.protocol.messages import Identify, LogPage, Offload, Part, Reach
from kvpact.protocol.stamps import first_stamp, stamps_from
from kvpact.sizes import MAX_KEYS
from kvpact.timing import QUIET_S, STILL_S

T = TypeVar("T")

_NUMBERS = array("Q", range(MAX_KEYS))  # a stretch is copied in one step, unlike one of a range


class Step(IntEnum):
    """What a batch asks of its node. Each comment gives the answers that are not negative. A HIT
    always comes with the stamp of its write."""

    CLAIM = auto()  # HIT, STAGED to send the slice, RIVAL_WRITE to ask again
    PUT = auto()  # STAGED; for the last slice STORED, or HIT if a rival was first
    GET = auto()  # HIT, once the slice is in its slot and its checksum good
    LOOKUP = auto()  # HIT
    OFFER = auto()  # a claim that brings its slices: as CLAIM, but STAGED and STORED as for PUT
    WALK = auto()  # a Reach for all the task's blocks


CLAIM, PUT, GET, LOOKUP, OFFER, WALK = Step  # `Step.GET` is a slow lookup on Python 3.11

Stretch = tuple[int, int, int]
"""Consecutive blocks of a task that have one place: that place, and their start and stop."""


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
    stamps: "array[int]"  # of the write wherever the code is positive
    stretches: Sequence[Stretch] = ()  # they cover the positions in order; none means plain blocks
    placed: bool = False  # the keys come from a match
    pool: Slots | None = None  # the memory that `slots` index; `start` fills in the rank's pool
    counts: bool = False  # true on the one rank whose reload the node counts as a use
    flooded: bool = False  # as in `Job`
    job: bytes = b""  # names the operation to the nodes, alike on all ranks
    epoch: int = 0  # names the replica to the nodes
    moved_bytes: int = 0  # for one block, by all ranks together
    deadline_s: float = inf  # the caller's, on the loop's clock
    taken_s: float = 0.0  # when the executor took the call
    operation: tuple[int, int, int] = (0, 0, 0)  # an offload's epoch, series and id
    earlier: bytes = b""  # as in `Put`
    successors: bytes = b""  # for a walk
    # Empty, or a stamp for each block. A read wants that one write, or with 0 any. An offload
    # makes a copy of that write, which keeps the stamp.
    wanted: Sequence[int] = ()

    # The rest belongs to `executor.transfer`.
    identity: Identify | None = None  # for the node's report of what it holds
    moved_s: float = 0.0  # when it, or a rival that it waits for, last got any further
    answered_s: float = 0.0  # when a node last answered, if only to say that it must wait
    unwatched_s: float = 0.0  # the most that any of its nodes' silences has been prolonged by
    long_transfer_s: float = -inf  # when it, or a rival ahead of it, last had one under way
    troubled: bool = False  # it has lost blocks, or stood still for QUIET_S
    abstainer: tuple[int, int] = (0, 1)  # this rank and their number, for the verdict UNDECIDED
    sent_by_twin: bool = False  # another rank of its shard sends the slices
    patient: bool = True  # still willing to wait for rivals' verdicts
    stopped: int = 0  # why it was stopped early, as a code
    batches: "dict[Batch, None]" = field(default_factory=dict)  # that the task still waits for
    nodes: dict[str, Sequence[int]] = field(default_factory=dict)  # an offload's positions on each

    _blocks: list[bytes] | None = None

    @property
    def patient_until_s(self) -> float:
        """Until when it waits for rivals: STILL_S from its call, or longer while it or a rival has
        a long transfer under way.

        After a fault it gets no extra time, or waits on one node after another would add up. A node
        is told OVERDUE_S more than this, and spends that only on rivals that make progress.
        """
        return max(self.taken_s + STILL_S, 0.0 if self.troubled else self.long_transfer_s + QUIET_S)

    @property
    def blocks(self) -> list[bytes]:
        """The ids one by one, which costs an object for each."""
        self._blocks = self._blocks or split_ids(self.packed_ids)
        return self._blocks

    def ids_at(self, positions: Sequence[int]) -> bytes:
        """End to end."""
        if type(positions) is range:
            return self.packed_ids[positions.start * ID_BYTES : positions.stop * ID_BYTES]
        return b"".join(pick(self.blocks, positions))

    def fail(self, positions: Sequence[int], code: int) -> None:
        put_at(self.codes, positions, codes.whole(code) * len(positions))


class Trip(Struct, frozen=True, gc=False):
    """What has become of some blocks on the way along their routes."""

    map_version: int  # that the routes come from
    routes: Mapping[int, Sequence[str]]  # by place. One that is not here has only its first node
    repeated_s: float = inf  # when they first began again, though their routes had not changed
    latest_version: int = 0  # of the maps of the nodes that they have met
    met_earlier_map: bool = False  # one from before their places last changed owner
    is_blind: bool = False  # a node that may hold them has not answered


class Batch(Struct, eq=False, gc=False):
    """One request of a task to one node."""

    task: Task
    node: str
    step: Step
    positions: Sequence[int]  # rising, and a range where they have no gap
    hop: int = 0  # the node's index in the blocks' routes; see `executor.transfer.routes`
    trip: "Trip | None" = None  # in a store with a map
    beside_rivals: bool = False  # as in `Claim`
    queued_s: float = 0.0
    clock_lead_s: float = 0.0  # of the network's clock over the loop's, then
    moved_s: float = 0.0  # when it was queued, or last had an answer
    repeated: bool = False  # it was on a link that the executor closed, and went again
    answered: int = 0  # blocks; a node that grants turns answers a few at a time
    map_version: int = 0  # the node's, which a backend sets with each answer
    # A backend sets these when a claim meets a rival.
    final: bool = False  # asking again is useless
    rival_still_s: float = 0.0  # since the rival last got any further, where the node can say
    rival_long_s: float = 0.0  # since it had a long transfer under way, likewise


def pick(values: Sequence[T], positions: Sequence[int]) -> Sequence[T]:
    """The values at the positions, with no loop in Python."""
    if type(positions) is range:
        return values[positions.start : positions.stop]
    first, last = positions[0], positions[-1]
    if last - first + 1 == len(positions):
        return values[first : last + 1]
    picked: Sequence[T] = itemgetter(*positions)(values)
    return picked


def put_at(
    target: "bytearray | array[int]", positions: Sequence[int], values: "bytes | array[int]"
) -> None:
    """The reverse of `pick`."""
    if positions and positions[-1] - positions[0] + 1 == len(positions):
        target[positions[0] : positions[-1] + 1] = values  # type: ignore[assignment]
    else:
        for position, value in zip(positions, values, strict=True):
            target[position] = value


def own_stamps(task: Task, positions: Sequence[int]) -> "array[int]":
    """Of the writes that an offload makes at these positions."""
    assert task.offload
    if not positions:
        return array("Q")
    if task.wanted:
        return array("Q", pick(task.wanted, positions))
    return stamps_from(first_stamp(task.offload.tag), pick(_NUMBERS, positions))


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

    def finished(
        self, batch: Batch, block_codes: bytes, stamps: Sequence[int], start: int = 0
    ) -> None:
        """A code for each of the batch's blocks, or for some from `start` on. If any is HIT there
        is a stamp for each, and only those of the hits count."""

    def shed(self, batch: Batch, code: int) -> None:
        """The node will move none of its slices: OVERLOADED, or DEADLINE."""

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        """An answer to a WALK, and the last unless it has `pending`. None: the node cannot say."""

    def written_to(self, node: str) -> None:
        """A client has sent something of its own on the node's link. Unless a probe follows, TCP
        could be retrying it, ever more slowly, when the link is next needed."""

    def revoked(self, node: str, entries: Sequence[bytes]) -> None:
        """The node has announced new entries of the store's log."""

    def replaced(self, node: str) -> None:
        """Another node than before has answered at that address. `answered` follows."""

    def moved(self, node: str) -> None:
        """The address leads to another node than the open link does."""

    def passed_on(self, node: str, task: Task, map_version: int) -> None:
        """The node has the task's verdict, but others of that map may have copies of its writes
        that still await one. The `done` of `settle` follows."""

    def nodes_changed(self) -> None: ...


@dataclass(frozen=True)
class Context:
    network: Network
    slots: Slots  # the rank's pool; every task's pool has slices of the same size
    listener: Listener
    serials: Serials


class NodeClient(Protocol):
    """Talks to one node until it fails or is closed. Another then takes its place."""

    @property
    def looking_up(self) -> bool:
        """Whether the probe waits for somebody other than the node, such as a name server."""

    @property
    def answer_is_due(self) -> bool:
        """Whether a request is open that waits for no turn, so that it serves as a probe."""

    @property
    def oldest_turn_s(self) -> float:
        """When the oldest turn that is under way began, among those that the node meant to take a
        moment. One of a single slice may need longer. `inf` if there is none."""

    @property
    def busy_s(self) -> float:
        """When the node last said that it is behind with its requests."""

    @property
    def has_unsent(self) -> bool:
        """Whether the node's machine lacks some message that gets no answer."""

    @property
    def log_sum(self) -> bytes:
        """`Log.sum` of the node's revocations when the link opened. Empty if it did not say."""

    def read_log(self, known_sum: bytes, skip: int, done: Callable[[LogPage], None]) -> None:
        """As `AskLog`. The node's entries must keep their order, and new ones come last."""

    def revoke(self, entries: bytes, done: Callable[[], None]) -> None:
        """As `Revoke`. They are in force for every batch that is sent after this call. `done` is
        called once the node has saved them. If it cannot even obey them, the client fails."""

    def probe(self) -> None:
        """Open the links that are lacking, and make a round trip. It may be called again while one
        is under way, which a client can take as a reason to try a second path."""

    def takes_offer(self, slices: int) -> bool:
        """Whether an OFFER of so many slices could go now, in one frame and without a turn."""

    def send(self, batch: Batch) -> None:
        """Start a batch, once the node has answered. It ends in `finished`, `shed` or `reached`,
        unless it is abandoned or lost to `close`."""

    def settle(self, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        """Publish or abort an offload's writes, and call `done` once the node has. Any rank may
        repeat it. For UNDECIDED, see `Abstain`."""

    def hold(self, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        """Keep these offloads' staged writes from expiring. `done` is told, for each, whether
        the node still had them."""

    def mark_fork(self, block: bytes) -> None:
        """As `Mark`. Called only if the backend `grants_turns`."""

    def prefetch(self, blocks: bytes) -> None:
        """As `Prefetch`. Called only after a `Reach` with `on_disk`."""

    def progress(self, writes: bool) -> int:
        """A count that changes as the node takes or sends bytes: on the link that carries the
        slices of offloads if `writes`, and otherwise on the one that carries all else."""

    def arrived_bytes(self, writes: bool) -> int | None:
        """A count that grows with the slices that reach the node if `writes`, and otherwise this
        rank. None while none are known to be on their way."""

    def abandon(self, batch: Batch) -> bool:
        """Have a sent batch leave its slots alone, if that costs no link."""

    def close(self) -> None:
        """Drop the links and batches, silently. Afterwards none of them touches a slot."""


class Backend(Protocol):
    @property
    def nodes(self) -> Sequence[str]: ...

    @property
    def owners(self) -> Sequence[str]:
        """A place belongs to `owners[place % len(owners)]`. Empty while `nodes` is."""

    @property
    def maps(self) -> Maps | None:
        """None if `owners` never changes, or the servers refuse what is not their own."""

    @property
    def can_reshard(self) -> bool:
        """Whether blocks may move to other nodes although there are no `maps`."""

    @property
    def obstacle(self) -> str:
        """Why `nodes` is empty, while it is."""

    @property
    def scope(self) -> str:
        """The store's part in every block's identity."""

    @property
    def groups(self) -> Groups: ...

    @property
    def grants_turns(self) -> bool:
        """Whether nodes schedule their links. They are then sent whole tasks. Otherwise the
        executor bounds the bytes in flight, and asks for revocations from time to time."""

    @property
    def settles_by_id(self) -> bool:
        """Whether a verdict names the blocks, and not just their offload."""

    def places(self, task: Task) -> Sequence[int]:
        """The place of each of a task's plain blocks."""

    def client(self, node: str) -> NodeClient:
        """It does nothing before its first probe. The node's last client must have been closed."""

    def tick(self) -> None:
        """Called every few tens of milliseconds while a probe or a batch is under way."""
