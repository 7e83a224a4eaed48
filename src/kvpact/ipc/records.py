"""What a scheduler and its executor process tell each other.

A call's handle is the position after its record in the request ring.
"""

from msgspec import Struct, field
from xxhash import xxh3_128_digest

from kvpact.chains import Cursor, Plan

OFFLOAD, RELOAD, LOOKUP, MATCH = range(4)

DOWN, INCOMPLETE, UNHEALTHY, READY = range(4)
"""The executor's state. Only READY takes work."""
CANCEL_BYTES = 24
"""The most that a `Cancel` or a `Stop` takes of a ring."""


def keys_digest(lengths: bytes, keys: bytes, pieces: bytes, label: bytes = b"") -> bytes:
    sizes = len(lengths).to_bytes(2) + len(label).to_bytes(4)
    return xxh3_128_digest(b"".join((sizes, label, lengths, xxh3_128_digest(keys), pieces)))


class RingRecord(Struct, array_like=True, gc=False, tag=True):
    pass


class Submit(RingRecord, tag=0):
    kind: int
    op_id: int | None
    name: bytes  # without an id: the digest of its keys and label
    generation: bytes
    lengths: bytes  # of the plain keys or block hashes
    keys: bytes  # those, end to end
    pieces: bytes  # for placed keys, a packed `chains.PIECE` for each stretch with one place
    slots: bytes  # four bytes each
    if_absent: bool
    after: Cursor | None = None
    visit: int = 0  # that a match's keys will carry, so it must be the same on all ranks
    deadline_ns: int = 0  # on the scheduler's clock; 0 for none
    map_ids: bytes = b""  # that placed keys name
    wanted: bytes = b""  # array("Q"): each exact key's stamp, or 0. Empty if no key is exact


class Refused(RingRecord, tag=1):
    kind: int
    op_id: int | None
    name: bytes
    by_all: bool = False  # the peers are expected to refuse it too


class Cancel(RingRecord, tag=2):
    handle: int | None  # None cancels every call


class Stop(RingRecord, tag=3):
    pass


class TokenChanged(RingRecord, tag=4):
    """The channel's `token` cell is worth reading now. It is read at each tick too."""


class Repeated(RingRecord, tag=5):
    """An offload raised because its id or name had been used."""

    call: Submit  # without slots


class Done(RingRecord, tag=10):
    handle: int
    codes: bytes  # one a block, or one negative code for all
    plan: Plan | None = None  # of a match, which then has one positive code
    stamps: bytes = b""  # array("Q"): the agreed write of each block whose code is positive


class Named(RingRecord, tag=11):
    """The epoch, series and id that the replica gave a call without an id."""

    handle: int
    operation: tuple[int, int, int]


class Inherited(RingRecord, tag=12):
    """A positive verdict of a dead executor, which its successor has from the peers."""

    operation: tuple[int, int, int]  # as in `Named`; the epoch is 0 for a scheduler's own id
    codes: bytes
    plan: Plan | None
    stamps: bytes


class Recovered(RingRecord, tag=13):
    """Follows the last `Inherited`. Every other call up to `handle` ends with `code`."""

    handle: int
    code: int


class Stamps(RingRecord, tag=14):
    """An offload's `Done.stamps`. They go ahead, since its `Done` may wait for the nodes, and then
    come from a successor that has only the codes."""

    handle: int
    stamps: bytes


Request = Submit | Refused | Cancel | Stop | TokenChanged | Repeated
Result = Done | Stamps | Named | Inherited | Recovered


class Config(Struct):
    rank: int
    ranks: list[str]
    store: str
    namespace: tuple[str, str, str, str]
    secret: bytes
    peer_timeout_s: float
    slots: int
    spans: list[tuple[int, int, int]]
    scheduler: int  # a random name, new each time that the rank opens
    max_queued_blocks: int
    shard: int
    layout_parts: bytes = b""  # packed; only rank 0 tells the nodes
    seat: bytes = b""  # names its listening socket, which no two ranks can hold at once


class Readiness(Struct):
    """What the executor knows of its replica and the store."""

    epoch: int = 0
    nodes: dict[str, float] = field(default_factory=dict)  # the share of its blocks that each gets
    obstacle: str = "the executor process has not started"  # what `wait_ready` waits for
    obstacle_is_final: bool = False  # waiting cannot help, as when the secret is wrong


Pledges = tuple[bytes, ...]
"""One of every rank."""

Openings = tuple[int, ...]
"""Every rank's `Config.scheduler`, or 0 where that is not known."""


class Level(Struct, array_like=True, frozen=True):
    """Which weights a rank holds, as far as its switches show. See `client/generations.py`."""

    base: tuple[bytes, ...] = ()  # `Pledges`, or a digest of a given name; empty if it has none
    updates: int = 0  # since then
    pledge: bytes = b""  # that it has not seen go into a base
    since_pledge: int = 0  # updates
    offered: bool = False  # the pledge may still make a new base
    astray: bool = False  # `updates` no longer says which weights it has

    @property
    def counts_from_name(self) -> bool:
        """Or from its own pledge, in a replica of one."""
        return len(self.base) == 1

    def joining(self, base: Pledges) -> "Level":
        """If its pledge has gone into that base."""
        astray = self.astray and not self.offered
        return Level(base, self.since_pledge, astray=astray) if base else self


class Token(Struct, array_like=True):
    """A rank's weights: their name, or the rank's part in a private one."""

    name: str = ""  # empty until a private name has been used
    own: bytes = b""  # random, and new at each switch to a private generation; else empty
    spent: tuple[bytes, ...] = ()  # every rank's token, in the private name that was last used
    visit: int = 0  # see `client/generations.py`
    visited: bytes = b""  # the id of the name that the visit is to; empty for a private one
    level: Level = Level()
    opening: int = 0  # its `Config.scheduler`
    vouched: bool = False  # its last switch said that all ranks hold the same weights
    vouches: int = 0  # how many of its switches have said so
    present: Openings = ()  # at the last of those
    belated: bool = False  # it has vouched, and its peers may have done so a name ago


class PrivateName(Struct, array_like=True):
    """What the ranks' tokens add up to."""

    own: bytes = b""  # the token that this is about
    known: bool = False  # every rank has it, and this rank has theirs
    tokens: tuple[bytes, ...] = ()  # every rank's, if they make a name
    awaited: tuple[int, ...] = ()  # or else the ranks that have yet to switch
    visits: dict[bytes, int] = {}  # by `Token.visited`, the highest of any peer, unless that is 0
    vouched: bool = False  # for the name that `tokens` make, by some rank
    renewed: bool = False  # `tokens` make a name though some are spent
    lapped: bool = False  # every rank has switched, and this one less often than another
    most_updates: int = 0  # of any rank, if all have one base
    unvouched: bool = False  # those of `awaited` must pass `same_weights=True`
    joined: Pledges = ()  # the last base that a pledge of this rank has gone into
