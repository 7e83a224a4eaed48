"""Takes an offload's blocks back out of the store if its id or name turns out to have been reused.

A rank that skipped the first attempt pairs its second with the first of its peers, and nothing
shows that until one of them repeats the call. Then the ranks are asked, in an operation of its own,
whether all have repeated it. If so, none skipped it, and the blocks stay. Otherwise they may mix
two attempts, and are withdrawn. Until that is settled this rank reloads none of them.

The withdrawal is prepared before the ranks are asked, so it takes place if this executor dies.
"""

from collections.abc import Callable
from itertools import accumulate, pairwise

from msgspec import Struct, msgpack
from xxhash import xxh3_128_digest

from kvpact import codes
from kvpact.agreement.member import Member
from kvpact.agreement.messages import Decided, Offer, Started, Vote
from kvpact.backends._blocks import block_ids
from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.ipc.records import LOOKUP, RELOAD, Submit
from kvpact.ipc.writes import Write, Writes
from kvpact.timing import PEER_TIMEOUT_S

MAX_OPEN = 256  # beyond that, blocks are withdrawn without asking

_encode = msgpack.Encoder().encode


class _Repeat(Struct):
    question: bytes
    keys: set[bytes]  # that are in doubt
    asked_s: float
    number: int = -1  # of the first attempt's write, if it may have made one
    tag: bytes = b""  # likewise
    by_all: bool | None = None  # None until the ranks have answered


class Repeats:
    def __init__(
        self, member: Member, writes: Writes, verdicts: Verdicts, resume: Callable[[int], None]
    ) -> None:
        """`resume` is given a reload's handle."""
        self.open: dict[int, _Repeat] = {}  # by handle, the oldest first
        self._member = member
        self._writes = writes
        self._verdicts = verdicts
        self._resume = resume
        self._unended: dict[int, int] = {}  # the numbers of open offloads' writes, by handle
        self._held: dict[int, None] = {}  # reloads

    def begun(self, handle: int, offload: Submit, write: Write) -> None:
        """Before this rank sends a slice of it, or votes."""
        self._unended[handle] = self._writes.add(_attempt(offload), write)

    def ended(self, handle: int, verdict: bytes) -> None:
        """An operation has its verdict, and an offload's nodes have been given it."""
        if (number := self._unended.pop(handle, None)) is None:
            return
        if failed := codes.STORED not in verdict and verdict[0] != codes.UNDECIDED:
            self._writes.forget(number)
        for repeat_handle, repeat in list(self.open.items()):
            if repeat.number == number:
                if failed:
                    self._verdicts.spare(repeat.tag)
                self._settle(repeat_handle)

    def add(self, handle: int, call: Submit, now: float) -> None:
        attempt = _attempt(call)
        first = self._writes.latest(attempt)
        # A rank that has made no write cannot vouch for one, so it asks what no writer does.
        count = self._writes.count_repeat(first[0]) if first else 0
        # All ranks must repeat it equally often, so each repeat is a question of its own.
        repeat = self.open[handle] = _Repeat(xxh3_128_digest(attempt, count), set(), now)
        if first:
            repeat.keys, (repeat.number, (repeat.tag, scope)) = _keys(call), first
            ids = block_ids(scope, call.lengths, call.keys, call.pieces)
            self._verdicts.prepare_withdrawal(repeat.tag, ids, placed=bool(call.pieces))
        self._member.open(handle, Offer(LOOKUP, repeat.question), now)
        if len(self.open) > MAX_OPEN:
            self._member.cancel(handle)

    def holds_up(self, handle: int, read: Submit) -> bool:
        if self.open and read.kind == RELOAD and _keys(read) & self._doubtful_keys():
            self._held[handle] = None
        return handle in self._held

    def started(self, started: Started) -> None:
        name = self.open[started.handle].question
        self._member.vote(started.handle, Vote(started.operation, name, codes.whole(codes.HIT)))

    def decided(self, verdict: Decided) -> None:
        self.open[verdict.handle].by_all = codes.any_yes(verdict.codes)
        self._settle(verdict.handle)

    def tick(self, now: float) -> None:
        """Other replicas may reload the blocks meanwhile, so `peer_timeout_s` adds no time."""
        self.stop_asking(now - PEER_TIMEOUT_S)

    def stop_asking(self, asked_before_s: float) -> None:
        for handle, repeat in self.open.items():
            if repeat.asked_s <= asked_before_s:
                self._member.cancel(handle)

    def _doubtful_keys(self) -> set[bytes]:
        return set().union(*(repeat.keys for repeat in self.open.values()))

    def _settle(self, handle: int) -> None:
        repeat = self.open.get(handle)
        if repeat is None or repeat.by_all is None or repeat.number in self._unended.values():
            return
        del self.open[handle]
        if repeat.tag and not repeat.by_all:
            self._verdicts.withdraw(repeat.tag)
            self._writes.forget(repeat.number)
        elif repeat.tag and all(other.tag != repeat.tag for other in self.open.values()):
            self._verdicts.spare(repeat.tag)
        held, self._held = self._held, {}
        for reload in held:
            self._resume(reload)


def _attempt(call: Submit) -> bytes:
    """What two calls with one id or name, and the same keys and options, have in common. A switch
    of generation may lie between them."""
    keys = call.name or (call.lengths, call.keys, call.pieces, call.map_ids)
    return xxh3_128_digest(_encode(("repeat", call.op_id, call.if_absent, keys)))


def _keys(call: Submit) -> set[bytes]:
    ends = accumulate(call.lengths, initial=0)
    return {call.keys[start:end] for start, end in pairwise(ends)}
