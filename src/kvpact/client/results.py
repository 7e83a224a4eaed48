"""What the scheduler gets back."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import StrEnum, auto
from functools import lru_cache
from itertools import zip_longest
from operator import and_
from typing import NoReturn, Protocol

from kvpact.client._pack import make_keys
from kvpact.client.arguments import checked_hashes, placed_keys
from kvpact.keys.chains import Cursor, Piece, Plan
from kvpact.keys.forms import NO_ORIGIN, OF_PLAIN, header, origin_of
from kvpact.keys.identity import tenant_id
from kvpact.protocol import codes, details
from kvpact.protocol.terms import Terms


class GenerationError(RuntimeError):
    """A hit was asked for after its generation had been left."""


class ReplicaError(ConnectionError):
    """A peer or a store node turned this rank away. The message says why."""


class Kind(StrEnum):
    OFFLOAD = auto()
    RELOAD = auto()
    LOOKUP = auto()
    MATCH = auto()


class Verdict(StrEnum):
    STORED = auto()
    FAILED = auto()
    HIT = auto()
    MISS = auto()
    UNDECIDED = auto()

    def __bool__(self) -> NoReturn:
        raise TypeError("a verdict is neither true nor false; use completion.ok or compare it")


class PerBlock(tuple[bool, ...]):
    """One boolean for each block. As a plain tuple it would be true even if all were false."""

    __slots__ = ()

    def __bool__(self) -> NoReturn:
        raise TypeError("this has one boolean for each block; use all(ok), any(ok) or ok[i]")


class Reason(StrEnum):
    """Why a block failed or missed. Ranks agree on the verdict, but may name different reasons."""

    ABSENT = auto()  # the store does not hold it
    RIVAL_WRITE = auto()  # another write of it was in the way
    INCOMPLETE_WRITE = auto()  # the node did not get, or did not keep, every slice
    STORE_FULL = auto()  # the node had no room that it could free
    RETIRED = auto()  # the store refuses this generation
    NODE_UNHEALTHY = auto()  # its node is sick, or did not answer
    CHECKSUM = auto()  # the bytes were damaged; the write has been dropped
    PEER_LATE = auto()  # a rank did not make the call in time
    PEER_SKIPPED = auto()  # a rank went on to later calls
    PEER_REFUSED = auto()  # a rank's submit was refused
    PEER_MISMATCH = auto()  # ranks gave other keys, generations or, for one shard, slices
    CANCELLED = auto()  # by this rank or another
    REPLICA_INCOMPLETE = auto()  # a rank is away
    EXECUTOR_DOWN = auto()  # this rank's executor process died
    UNDECIDED = auto()  # no verdict could be learned
    REFUSED = auto()  # this rank's submit was refused; see its pressure
    OVERLOADED = auto()  # it was shed
    DEADLINE = auto()  # `deadline_s` came first, on this rank or another
    UNSUPPORTED = auto()  # the store cannot keep the call's terms, or not before `kvpact upgrade`
    WRONG_KEY = auto()  # it is encrypted by a key that this replica lacks, and stays stored
    NO_SECOND_COPY = auto()  # with `copies=2`: no node in another rack has taken the block
    OUTLASTS = auto()  # it is stored already, and ends later than `expire_s` asks
    CLOCK = auto()  # with `expire_s`: the store's machines disagree on the date


class MissCause(StrEnum):
    """What became of a block that was not found, as far as the nodes can tell."""

    NEVER_STORED = auto()  # no node has any sign of it
    IN_FLIGHT = auto()  # an offload of it has begun, and has no verdict yet
    EVICTED = auto()
    EXPIRED = auto()  # its `expire_s` was over
    REVOKED = auto()  # it was retired, erased or withdrawn
    LOST = auto()  # with a node, which is away or has come back without it
    UNKNOWN = auto()  # the store does not say
    NOT_READ = auto()  # it may be there. The call failed for another `Reason`


class Pressure(StrEnum):
    """Why a submit was refused, or an operation shed."""

    QUEUE_FULL = auto()
    STORE_UNHEALTHY = auto()
    REPLICA_INCOMPLETE = auto()
    EXECUTOR_DOWN = auto()
    WRONG_GENERATION = auto()
    NOT_PLACED = auto()  # the keys come from a match that was refused, failed or undecided
    OVERLOADED = auto()
    AWAITING_SWITCH = auto()  # is never given. Callers' code may name it


KINDS = tuple(Kind)
REASONS = {int(getattr(codes, reason.name)): reason for reason in Reason}
_CODES = range(max(REASONS) + 1)
_NAMED = {codes.STORED: Verdict.STORED, codes.HIT: Verdict.HIT, codes.UNDECIDED: Verdict.UNDECIDED}
VERDICTS = {
    kind: [_NAMED.get(c, Verdict.FAILED if kind is Kind.OFFLOAD else Verdict.MISS) for c in _CODES]
    for kind in Kind
}
_BY_DETAIL = {
    getattr(details, cause.name): cause for cause in MissCause if hasattr(details, cause.name)
}
_BY_CODE = {
    codes.RIVAL_WRITE: MissCause.IN_FLIGHT,
    codes.RETIRED: MissCause.REVOKED,
    codes.NODE_UNHEALTHY: MissCause.LOST,
    codes.CHECKSUM: MissCause.LOST,
}
_HIT = codes.whole(codes.HIT)
_OK = [code in (codes.STORED, codes.HIT) for code in _CODES]


@lru_cache(16)
def _ok(block_codes: bytes) -> PerBlock:
    """Cached, since most operations have the same codes as a recent one."""
    return PerBlock(map(_OK.__getitem__, block_codes))


@dataclass(frozen=True, slots=True)
class ChainEnd:
    """All that is needed to place the blocks that follow a matched chain, in any process."""

    generation: str
    _cursor: Cursor | None
    _visit: int = 0
    tenant: str | None = None

    def __setstate__(self, state: list[object]) -> None:
        """One that was pickled before there were tenants has a field less."""
        for name, value in zip_longest(self.__slots__, state):
            object.__setattr__(self, name, value)

    @property
    def placed(self) -> bool:
        """False if the match was refused, failed or undecided, so that its keys are refused."""
        return self._cursor is not None

    def extend(self, hashes: Iterable[bytes]) -> tuple[bytes, ...]:
        """Placed keys for the blocks that follow."""
        return self.grow(hashes)[0]

    def grow(self, hashes: Iterable[bytes]) -> "tuple[tuple[bytes, ...], ChainEnd]":
        """The same keys, and the end of the chain with those blocks added."""
        hashes = checked_hashes(hashes)
        if self._cursor is None or not hashes:
            return self._keys(hashes, []), self
        pieces, tail = self._cursor.tail.grow(hashes, tenant_id(self.tenant))
        cursor = Cursor.at_end(self._cursor, hashes, tail)
        end = ChainEnd(self.generation, cursor, self._visit, self.tenant)
        return self._keys(hashes, pieces), end

    @property
    def _origin(self) -> bytes:
        return origin_of(self.generation, self._visit) if self.placed else NO_ORIGIN

    def _keys(self, hashes: tuple[bytes, ...], pieces: list[Piece]) -> tuple[bytes, ...]:
        pieces = pieces or [(0, len(hashes))]
        return placed_keys(self._origin, pieces, hashes, tenant=tenant_id(self.tenant))


class Completion:
    """An operation's agreed outcome, with one entry for each key."""

    __slots__ = (
        "_codes",
        "_exact_keys",
        "_keys",
        "generation",
        "kind",
        "op_id",
        "slots",
        "submission",
    )

    def __init__(self, submission: "Submission") -> None:
        self.submission = submission
        self.op_id = submission.op_id
        self.kind = submission.kind
        self.slots = submission.slots
        self.generation = submission.generation
        self._codes = submission._codes
        self._keys: tuple[bytes, ...] | None = None
        self._exact_keys: tuple[bytes | None, ...] | None = None

    @property
    def keys(self) -> tuple[bytes, ...]:
        """The keys that were submitted. For a match, a placed key for each hash, which for a
        hit is exact."""
        if self.kind is not Kind.MATCH:
            return self.submission.keys
        if self._keys is None:
            hashes, plan = self.submission.keys, self.submission._plan
            if plan:
                origin = origin_of(self.generation, plan.visit)
                self._keys = placed_keys(origin, plan.pieces, hashes, plan.stamps, self._tenant)
            else:
                self._keys = self.end.extend(hashes)
        return self._keys

    @property
    def exact_keys(self) -> tuple[bytes | None, ...]:
        """For each `stored` or `hit` block a key that names that very write, and otherwise None."""
        if self._exact_keys is None:
            if self.kind is Kind.MATCH:
                hits = self.leading_hits
                self._exact_keys = self.keys[:hits] + (None,) * (len(self._codes) - hits)
            else:
                of_plain = header(OF_PLAIN, origin_of(self.generation, 0), tenant=self._tenant)
                stamps = self.submission._stamps
                self._exact_keys = make_keys(of_plain, self.keys, stamps, self._codes)
        return self._exact_keys

    @property
    def _tenant(self) -> bytes:
        return terms.tenant if (terms := self.submission._terms) else b""

    @property
    def end(self) -> "ChainEnd":
        """Where a match's chain ends, in a form that can be pickled."""
        if self.kind is not Kind.MATCH:
            raise TypeError(f"only a match has a chain, and this is of kind {self.kind}")
        match = self.submission
        tenant = (match._terms.tenant_name or None) if match._terms else None
        if match._plan is None:
            return ChainEnd(self.generation, None, 0, tenant)
        cursor = Cursor.at_end(match._after, match.keys, match._plan.tail)
        return ChainEnd(self.generation, cursor, match._plan.visit, tenant)

    def extend(self, hashes: Iterable[bytes]) -> tuple[bytes, ...]:
        """Placed keys for blocks that follow a match's chain. It asks no node and remembers
        nothing, so always give the hashes from the first block after the chain."""
        return self.end.extend(hashes)

    @property
    def pressure(self) -> Pressure | None:
        """Why the operation was refused or shed, if it was."""
        shed = self.submission.accepted and self.retry_after_s
        return Pressure.OVERLOADED if shed else self.submission.pressure

    @property
    def retry_after_s(self) -> float:
        """When new work is worth offering again; 0 without `pressure`."""
        return self.submission._retry_after_s

    @property
    def verdicts(self) -> tuple[Verdict, ...]:
        return tuple(map(VERDICTS[self.kind].__getitem__, self._codes))

    @property
    def ok(self) -> PerBlock:
        return _ok(self._codes)

    @property
    def retained(self) -> PerBlock:
        """For each block, whether its node has promised to keep it for this call's `retain_s`."""
        said = self.submission._details.ljust(len(self._codes), b"\0")
        return PerBlock(map(and_, self.ok, map(details.RETAINED.__eq__, said)))

    @property
    def reasons(self) -> tuple[Reason | None, ...]:
        return tuple(map(REASONS.get, self._codes))

    @property
    def leading_hits(self) -> int:
        return len(self._codes) - len(self._codes.lstrip(_HIT))

    @property
    def miss_cause(self) -> MissCause | None:
        """Of the first block that missed. None for an offload, and if all blocks hit."""
        if not (rest := self._codes.lstrip(_HIT)) or self.kind is Kind.OFFLOAD:
            return None
        if rest[0] != codes.ABSENT:
            return _BY_CODE.get(rest[0], MissCause.NOT_READ)
        plan = self.submission._plan
        detail = plan.cause if plan else sum(self.submission._details[self.leading_hits :][:1])
        return _BY_DETAIL.get(detail) or MissCause.UNKNOWN

    @property
    def undecided(self) -> bool:
        return self._codes[0] == codes.UNDECIDED

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Completion) and self.submission is other.submission

    def __hash__(self) -> int:
        return hash(self.submission)

    def __repr__(self) -> str:
        outcomes = ", ".join(
            f"{self._codes.count(code)} {VERDICTS[self.kind][code]}"
            + (f" ({REASONS[code]})" if code in REASONS else "")
            for code in sorted(set(self._codes))
        )
        return f"<Completion {self.kind} {self.op_id}: {outcomes}>"


class _Calls(Protocol):
    """The open calls of a submission's executor."""

    def done(self, submission: "Submission") -> bool: ...
    def result(self, submission: "Submission", timeout_s: float | None) -> Completion: ...
    def cancel(self, submission: "Submission") -> None: ...


class Submission:
    """One call. If it was refused, `pressure` says why and its result is all negative."""

    __slots__ = (
        "_after",
        "_calls",
        "_cancelled",
        "_codes",
        "_details",
        "_handed_out",
        "_handle",
        "_keys",
        "_name",
        "_packed_slots",
        "_plan",
        "_retry_after_s",
        "_stamps",
        "_switches",
        "_terms",
        "generation",
        "kind",
        "op_id",
        "pressure",
        "slots",
    )

    def __init__(
        self,
        calls: _Calls,
        kind: Kind,
        op_id: int | None,
        keys: Sequence[bytes],
        slots: tuple[int, ...],
        generation: str,
        switches: int,
        terms: Terms | None = None,
    ) -> None:
        self.kind = kind
        self.op_id = op_id
        self._keys = keys
        self.slots = slots
        self.generation = generation
        self.pressure: Pressure | None = None
        self._calls = calls
        self._switches = switches  # that the rank had made
        self._terms = terms
        self._handle = 0
        self._name = b""  # as in `Submit`
        self._cancelled = False
        self._handed_out = False  # a switch or `close` has returned its completion
        self._packed_slots = b""
        self._codes = b""  # one a block, once there is a verdict
        self._stamps = b""  # of the write that each positive code speaks of
        self._details = b""
        self._after: Cursor | None = None  # the end of the chain that a match continues
        self._plan: Plan | None = None
        self._retry_after_s = 0.0

    @property
    def keys(self) -> tuple[bytes, ...]:
        self._keys = tuple(self._keys)
        return self._keys

    @property
    def accepted(self) -> bool:
        return self.pressure is None

    @property
    def retry_after_s(self) -> float:
        """When new work is worth offering again; 0 if this was accepted."""
        return 0.0 if self.pressure is None else self._retry_after_s

    def done(self) -> bool:
        """Whether `result` would return at once."""
        return self._calls.done(self)

    def result(self, timeout_s: float | None = None) -> Completion:
        """Take the completion, so that `poll` does not return it. Raises TimeoutError."""
        return self._calls.result(self, timeout_s)

    def cancel(self) -> None:
        """Vote no, if it is not too late. The completion comes either way."""
        self._calls.cancel(self)

    def __repr__(self) -> str:
        return f"<Submission {self.kind} {self.op_id}: {self.pressure or 'accepted'}>"
