"""What a scheduler and its executor process tell each other.

A call's handle is the position after its record in the request ring.
"""

from msgspec import Struct, field
from xxhash import xxh3_128_digest

from kvpact.keys.chains import Cursor, Plan
from kvpact.keys.identity import Shape
from kvpact.keys.keyring import Keyring
from kvpact.keys.shards import Holding
from kvpact.protocol.terms import Terms

OFFLOAD, RELOAD, LOOKUP, MATCH = range(4)

DOWN, INCOMPLETE, UNHEALTHY, READY = range(4)
"""The executor's state. Only READY takes work."""
CANCEL_BYTES = 24
"""The most that a `Cancel` or a `Stop` takes of a ring."""


def keys_digest(lengths: bytes, keys: bytes, pieces: bytes, label: bytes = b"") -> bytes:
    sizes = len(lengths).to_bytes(2) + len(label).to_bytes(4)
    return xxh3_128_digest(b"".join((sizes, label, lengths, xxh3_128_digest(keys), pieces)))


def agreed_id(op_id: int) -> int:
    """A caller's id as the executors know it. They keep the lowest one for "no id yet"."""
    return op_id + 1


class RingRecord(Struct, array_like=True, gc=False, tag=True):
    pass


class Submit(RingRecord, tag=0):
    kind: int
    op_id: int | None  # see `agreed_id`
    name: bytes  # without an id: the digest of its keys and label
    generation: bytes
    lengths: bytes  # of the plain keys or block hashes
    keys: bytes  # those, end to end
    pieces: bytes  # for placed keys, a packed `chains.PIECE` for each stretch with one place
    slots: bytes  # four bytes each
    wanted: bytes = b""  # array("Q"): each exact key's stamp, or 0. Empty if no key is exact
    after: Cursor | None = None
    draw: int = 0  # this rank's part in the visit that a match's keys will name
    deadline_ns: int = 0  # on the scheduler's clock; 0 for none
    terms: Terms | None = None
    since_ns: int = 0  # on that clock too: an erasure from then on covers this offload. 0 for none


class Refused(RingRecord, tag=1):
    kind: int
    op_id: int | None
    name: bytes
    by_all: bool = False  # the peers are expected to refuse it too


class Cancel(RingRecord, tag=2):
    handle: int | None  # None cancels every call


class Stop(RingRecord, tag=3):
    pass


class Repeated(RingRecord, tag=5):
    """An offload raised because its id or name had been used."""

    call: Submit  # without slots


class Done(RingRecord, tag=10):
    handle: int
    codes: bytes  # one a block, or one negative code for all
    plan: Plan | None = None  # of a match, which then has one positive code
    stamps: bytes = b""  # array("Q"): the agreed write of each block whose code is positive
    details: bytes = b""  # see `protocol/details.py`


class Recovered(RingRecord, tag=13):
    """A dead executor took the calls up to `handle`. Those without a result end with `code`."""

    handle: int
    code: int


Request = Submit | Refused | Cancel | Stop | Repeated
Result = Done | Recovered


def is_call(record: bytes) -> bool:
    """Whether an encoded request is a `Submit` or a `Refused`. Its tag follows its length."""
    return record[1] <= 1


assert len(Submit.__struct_fields__) < 15, "or that length would take more than one byte"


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
    holding: Holding
    layout_parts: bytes = b""  # packed; only rank 0 tells the nodes
    seat: bytes = b""  # names its listening socket, which no two ranks can hold at once
    keyring: Keyring | None = None


class Readiness(Struct):
    """What the executor knows of its replica and the store."""

    epoch: int = 0
    nodes: dict[str, float] = field(default_factory=dict)  # the share of its blocks that each gets
    obstacle: str = "the executor process has not started"  # what `wait_ready` waits for
    obstacle_is_final: bool = False  # waiting cannot help, as when the secret is wrong
    shape: Shape | None = None  # once the replica has formed
    store_scope: str = ""
