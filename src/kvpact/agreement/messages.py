"""What executors say to each other, and what the agreement tells its executor.

An executor is one *member* of an epoch, however many ranks it serves. Members are numbered in the
order of their lowest ranks.
"""

from enum import IntEnum
from math import inf
from typing import Annotated, final

from msgspec import Meta, Struct

from kvpact.protocol import codes

Ticket = tuple[int, int]
"""An executor's incarnation and a serial number. It admits to at most one epoch."""
Roster = tuple[Ticket, ...]
"""For each rank, its executor's ticket. It names an epoch."""
Ballot = tuple[int, int]
"""A round and the member that proposes in it."""

# Ids are numbered in separate *series*. The first KINDS are the scheduler's own ids, one series for
# each kind of call. The rest start afresh in every epoch: one for the executors' own copying, and
# one for each kind of call that has a name and gets its id from the leader.
KINDS = 4
COPY_SERIES = KINDS
PAIRED_SERIES = COPY_SERIES + 1
SERIES = PAIRED_SERIES + KINDS
STAMP_BYTES = 8
NO_ID = -(1 << 63)
NO_BALLOT: Ballot = (0, 0)

Operation = tuple[Annotated[int, Meta(ge=0, lt=SERIES)], int]
"""A series and an id. Ids rise within a series."""
IdBySeries = Annotated[list[int], Meta(min_length=SERIES, max_length=SERIES)]
Draw = Annotated[int, Meta(ge=0, lt=1 << 32)]
Codes = Annotated[bytes, Meta(min_length=1)]


class Phase(IntEnum):
    RUNNING = 0
    SEALING = 1
    SETTLED = 2


RUNNING, SEALING, SETTLED = Phase  # `Phase.RUNNING` is a slow lookup on Python 3.11


class Plain(Struct, array_like=True, gc=False):
    pass


class Vote(Plain):
    operation: Operation
    digest: bytes  # of the generation, kind and keys
    codes: Codes  # one a block
    stamps: bytes = b""  # the write that each code speaks of; empty if this rank did not look
    plan: bytes = b""  # what a match found, from the one rank that looked
    # For each of its ranks that has a twin: the shard, and the checksums of the slices to offload.
    checksums: tuple[tuple[int, bytes], ...] = ()
    draw: Draw = 0  # of a match: this rank's part in `Entry.visit`
    details: bytes = b""  # see `protocol/details.py`. A match has one for each block too


class Entry(Plain):
    operation: Operation
    codes: Codes
    plan: bytes = b""
    digest: bytes = b""  # of the no vote that ended it, whose reason is true only of that call
    stamps: bytes = b""  # the write that each positive code speaks of
    visit: Draw = 0  # that a match's keys name (see `client/generations.py`)
    details: bytes = b""

    def without_blocks(self) -> "Entry":
        """A failure, as it is remembered. OUTLASTS says that a block is stored, so it can stand
        only for all."""
        code = max(set(self.codes) - {codes.OUTLASTS}, default=codes.OUTLASTS)
        return Entry(
            self.operation, codes.whole(code), digest=self.digest, details=self.details[:1]
        )


class Offer(Plain):
    """A call that has a name and no id. The leader gives it one once every rank has sent this."""

    kind: Annotated[int, Meta(ge=0, lt=KINDS)]
    name: bytes  # a digest of its keys and its label
    handle: int | None = None  # None if the call has failed on its ranks
    roll_call: bool = False  # no rank is to begin before this one has said that it is ready
    code: int = codes.PEER_REFUSED  # without a handle: why


class Pairing(Plain):
    """The leader's answer to offers. `handles` names each member's call, if it has one."""

    operation: Operation | None  # the calls' id, or None if they have failed
    handles: list[int | None]
    code: int = 0  # why they failed
    roll_call: bool = False  # some offer asked for one


class Tail(Plain):
    """An epoch's log from index `base` on. Every rank has applied what comes before."""

    base: int
    entries: list[Entry]


class Tagged(Plain, tag=True):
    pass


@final
class Status(Tagged, tag=0):
    """Gossip between epochs. From the leader, with phase RUNNING, it starts an epoch."""

    phase: Phase
    roster: Roster  # of the epoch that the sender was last in
    ticket: Ticket
    peers_seen: int  # a digest of the incarnations that the sender knows
    promised: Ballot
    member: int = 0  # of that roster, which the sender is or has succeeded
    # The sender's predecessors never joined an epoch by these tickets, or by their later ones.
    unused: tuple[Ticket, ...] = ()


@final
class Report(Tagged, tag=1):
    """From each member to the leader."""

    epoch: int
    votes: list[Vote]
    offers: list[Offer]
    seen: IdBySeries  # the last id taken
    floors: IdBySeries  # no vote up to this id is still to come
    accepted: int  # how many log entries the rank holds
    applied: int  # how many it has acted on
    sent_s: float = inf  # on the rank's clock
    echo_s: float = inf  # see `Contact.echo`
    held_s: float = 0.0  # since it took the first call that it has not reported before
    starved: bool = False  # it has to wait for a core
    delayed: tuple[Operation, ...] = ()  # its vote on these waits for other operations or ranks
    # Now and then, every call that the rank has yet to vote on. A floor cannot show that the rank
    # has skipped an id while an older call is still at work.
    unvoted: tuple[Operation, ...] | None = None
    due: tuple[Operation, ...] = ()  # the caller's deadline has come, and there is no verdict
    # Calls that only some of its ranks have made. The peer timeout counts from the first.
    begun_ids: tuple[Operation, ...] = ()
    begun_names: tuple[Offer, ...] = ()


@final
class Append(Tagged, tag=2):
    """From the leader to every member."""

    epoch: int
    start: int  # the index of the first of `entries`
    entries: list[Entry]
    pairings: list[Pairing]
    commit: int  # a majority holds this many entries, so their verdicts may be reported
    stable: int  # every rank has acted on this many, so they may be forgotten
    sent_s: float = inf  # on the leader's clock
    echoes_s: tuple[float, ...] = ()  # in a heartbeat, for members 1 and up
    starved: bool = False
    due: tuple[Operation, ...] = ()  # some rank's deadline has come, so all are to vote now


@final
class Held(Tagged, tag=8):
    """Acknowledges an `Append`, from a rank that has nothing else to report."""

    epoch: int
    accepted: int
    applied: int


class Prepare(Tagged, tag=3):
    epoch: int
    ballot: Ballot


class Promise(Tagged, tag=4):
    epoch: int
    ballot: Ballot
    accepted: Ballot
    tail: Tail
    member: int


class Accept(Tagged, tag=5):
    epoch: int
    ballot: Ballot
    tail: Tail


class Accepted(Tagged, tag=6):
    epoch: int
    ballot: Ballot
    member: int


class Sealed(Tagged, tag=7):
    """The epoch's final log. An operation that is not in it is negative."""

    epoch: int
    tail: Tail


class Forgotten(Tagged, tag=9):
    """The sender does not know the epoch's final log, and takes no part in sealing it."""

    epoch: int
    member: int


SealMessage = Prepare | Promise | Accept | Accepted
Message = Status | Report | Append | Held | SealMessage | Sealed | Forgotten
Outbox = list[tuple[tuple[int, ...], Message]]


class Joined(Plain):
    roster: Roster


class Started(Plain):
    """The call may do its I/O, and must then vote once."""

    handle: int
    operation: Operation
    roll_call: bool = False  # as in `Pairing`


class Due(Plain):
    """Another rank's deadline has come, so this one is to vote for what it has."""

    handle: int


class Decided(Plain):
    handle: int
    codes: bytes
    index: int | None = None  # of its log entry; None if this rank failed it alone
    plan: bytes = b""
    digest: bytes = b""  # as in `Entry`
    stamps: bytes = b""  # likewise
    visit: int = 0  # likewise
    details: bytes = b""  # likewise


class Learned(Plain):
    """A positive verdict on an operation of a predecessor."""

    entry: Entry


class Frozen(Plain):
    cause: str


class Settled(Plain):
    """The last epoch is over. Its operations that have no verdict end with `code`."""

    code: int


Event = Joined | Started | Due | Decided | Learned | Frozen | Settled
