"""What the schedulers asked for and were told. The checks know nothing else of a run."""

import struct
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from math import inf
from random import Random
from typing import NamedTuple

from kvpact import Kind, Verdict
from kvpact.keys.forms import hash_of, inexact, is_placed, place_of, stamp_of
from simulation.wrong_clocks import WrongClocks

MAX_SLICE_BYTES = 256 << 10
KEYS_SHOWN = 6
LABEL = struct.Struct("<IHH")  # a slice begins with its operation, position and shard

_NOISE = Random(0).randbytes(MAX_SLICE_BYTES + 256)
# Any sign and fraction, but few exponents, as in a real cache.
_NUMBERS = bytearray(_NOISE)
_NUMBERS[1::2] = _NOISE[1::2].translate(bytes(byte & 0x81 | 0x3E for byte in range(256)))


def block_of(key):
    """Equal for all keys of one generation that lead to the same block of the same node."""
    return hash_of(key), is_placed(key), place_of(key)


def scope_of(generation, tenant):
    """Equal for calls that share blocks."""
    return (generation, tenant) if tenant else generation


def _short(key):
    place = b"@%08x" % place_of(key) if is_placed(key) else b""
    return hash_of(key) + place + (b"#%x" % stamp_of(key) if stamp_of(key) else b"")


@dataclass(eq=False, repr=False)
class Operation:
    """One call as the workload means it, whichever ranks then make it."""

    number: int
    replica: object
    kind: Kind
    op_id: int | None
    keys: tuple[bytes, ...]
    label: int | str | None = None
    deadline_s: float | None = None
    wait_s: float = 0.0
    tenant: str | None = None
    terms: dict = field(default_factory=dict)  # further options of its calls
    # For a match, or an offload of its keys: the whole chain up to the last key, and the operation
    # that covers the blocks before the first.
    chain: tuple[bytes, ...] = ()
    basis: "Operation | None" = None
    match: "Operation | None" = None  # that gave its keys, or that it continues
    generation: str | None = None  # that its exact keys are for, if no match of its own gave them
    calls: dict[int, "Call"] = field(default_factory=dict)  # by rank
    same_id: list["Operation"] = field(default_factory=list)  # if ranks strayed: all, and itself
    passed: int = 0  # ranks that have made or skipped it
    first: "Call | None" = None  # to report a verdict

    @property
    def unanimous(self):
        """Whether every rank made the call and none was refused."""
        calls = self.calls.values()
        return len(calls) == self.replica.size and all(call.accepted for call in calls)

    @property
    def began_s(self):
        return min((call.submitted_s for call in self.calls.values()), default=inf)

    @property
    def joined_s(self):
        """When the last rank made the call."""
        return max(call.submitted_s for call in self.calls.values())

    @property
    def ended_s(self):
        """When the last rank had reported, or died."""
        if self.passed < self.replica.size:
            return inf
        return max((call.ended_s for call in self.calls.values()), default=0.0)

    def __repr__(self):
        keys = b" ".join(map(_short, self.keys[:KEYS_SHOWN])).decode()
        if len(self.keys) > KEYS_SHOWN:
            keys += f" and {len(self.keys) - KEYS_SHOWN} more"
        name = f"{self.kind} {self.op_id}"
        name += f" within {self.deadline_s} s" * (self.deadline_s is not None)
        name += f" for {self.tenant}" * bool(self.tenant) + f" {self.terms}" * bool(self.terms)
        return f"operation {self.number} ({self.replica.name}: {name} of {keys})"

    @property
    def ok(self):
        return self.first is not None and all(self.first.ok)


@dataclass(eq=False)
class Call:
    """One rank's part in an operation."""

    operation: Operation
    rank: object = field(repr=False)
    weights: object  # that the rank holds, whatever the generation is called
    submitted_s: float
    slots: list[int] = field(repr=False)
    executor: object = field(repr=False)  # the process at the time
    epochs_before: int = field(repr=False)
    generation: str = ""
    accepted: bool = True
    cancelled: bool = field(default=False, repr=False)
    sabotaged: bool = field(default=False, repr=False)  # made so that it must be refused
    early: bool = field(default=False, repr=False)  # the rank had never been ready
    switches: int = field(default=0, repr=False)  # and openings, of the rank before this call
    queued_blocks: int = field(default=0, repr=False)  # of the rank's open calls of this kind
    completion: object = None  # for a refusal, its result
    verdicts: tuple[Verdict, ...] = field(default=(), repr=False)
    ok: tuple[bool, ...] = field(default=(), repr=False)
    ready_s: float = field(default=inf, repr=False)  # to be taken, if its rank was in `close`
    ended_s: float = field(default=inf, repr=False)
    then: object = field(default=None, repr=False)  # is called with the call once it has ended


class Write(NamedTuple):
    operation: Operation
    position: int

    @property
    def key(self):
        return inexact(self.operation.keys[self.position])

    @property
    def verdict(self):
        """None if no rank has reported one."""
        first = self.operation.first
        return first and first.verdicts[self.position]

    @property
    def stored(self):
        return self.verdict is Verdict.STORED

    def slot(self, shards, size):
        return b"".join([self.slice(shard, size // len(shards)) for shard in shards])

    def slice(self, shard, size):
        number, position = self.operation.number, self.position
        start = (31 * number + 7 * position + shard) % 256
        source = _NOISE
        if start * 0.618 % 1 < self.operation.replica.world.setup.compressible:
            source, start = _NUMBERS, start & ~1
        return LABEL.pack(number, position, shard) + source[start : start + size - LABEL.size]

    def __repr__(self):
        return f"write {self.operation.number}.{self.position}"


class Fault(NamedTuple):
    hosts: set[str]  # one that suffers, or several that cannot reach each other
    from_s: float
    to_s: float


class History:
    def __init__(self, deliveries):
        self.deliveries = deliveries
        self.operations = []
        self.counts = Counter()
        self.longest_wait_s = 0.0
        self.hits = {}  # the write that a reload got, by operation and position
        self.named = {}  # the write that each stamp has proved to name
        self.stamps = {}  # the reverse
        self.exact_keys = defaultdict(list)  # as handed out, by generation and `block_of`
        # By offload or generation: when its revocation began, and when every node had it.
        self.revoked = {}
        self.erasures = defaultdict(list)  # likewise, by tenant
        self.quotas = {}  # by tenant: since when, and the blocks that it may have on a node
        self.clocks = WrongClocks()
        self.drive_faults = []  # each names its node. Damage never ends
        self.corrupted = {}  # writes with a slice that was damaged on its way, and when first
        self.faults = []
        self.overloads = []  # from when to when more was offered than the links carry
        self.calm_from_s = inf  # when all had healed, and was seen to work again
        self.evicting_hosts = set()  # nodes that have evicted a block

    def new(self, replica, kind, op_id, keys, tenant=None):
        number = len(self.operations)
        label = number if op_id is None else None
        operation = Operation(number, replica, kind, op_id, tuple(keys), label, tenant=tenant)
        self.operations.append(operation)
        return self.operations[-1]

    def write_in(self, data):
        """The write that these bytes say they are from, or None."""
        number, position, _ = LABEL.unpack_from(data)
        if number < len(self.operations):
            operation = self.operations[number]
            if operation.kind is Kind.OFFLOAD and position < len(operation.keys):
                return Write(operation, position)
        return None
