"""Takes an offload's blocks back out of the store if its id or name turns out to have been reused.

A rank that skipped the first attempt pairs its second with the first of its peers, and nothing
shows that until one of them repeats the call. Then the ranks are asked, in an operation of its own,
whether all have repeated it. If so, none skipped it, and the blocks stay. Otherwise they may mix
two attempts, and are withdrawn. Until that is settled this rank reloads none of them.
"""

from collections import OrderedDict
from collections.abc import Callable
from itertools import accumulate, pairwise

from msgspec import Struct, msgpack
from xxhash import xxh3_128_digest

from kvpact import codes
from kvpact.agreement.member import Member
from kvpact.agreement.messages import Decided, Offer, Started, Vote
from kvpact.ipc.records import LOOKUP, RELOAD, Submit
from kvpact.timing import PEER_TIMEOUT_S

MAX_REMEMBERED = 16384  # stored offloads; a scheduler remembers as many names
MAX_OPEN = 256  # beyond that, blocks are withdrawn without asking

_encode = msgpack.Encoder().encode


class _Repeat(Struct):
    call: Submit
    attempt: bytes
    keys: set[bytes]
    asked_s: float
    first_is_open: bool
    by_all: bool | None = None  # None until the ranks have answered


def attempt_of(op_id: int | None, digest: bytes) -> bytes:
    """What two calls with one id or name, and the same keys and options, have in common."""
    return xxh3_128_digest(_encode(("repeat", op_id, digest)))


class Repeats:
    def __init__(
        self,
        member: Member,
        withdraw: Callable[[Submit, bytes], None],
        resume: Callable[[int], None],
    ) -> None:
        """`withdraw` is given a call and the tag of its write, and `resume` a reload's handle."""
        self.open: dict[int, _Repeat] = {}  # by handle, the oldest first
        self._member = member
        self._withdraw = withdraw
        self._resume = resume
        self._tags: OrderedDict[bytes, bytes] = OrderedDict()  # of stored offloads, by attempt
        self._held: dict[int, None] = {}  # reloads

    def add(self, handle: int, call: Submit, attempt: bytes, is_open: bool, now: float) -> None:
        """`is_open` says that the first attempt has yet to be passed to `ended`."""
        self.open[handle] = _Repeat(call, attempt, _keys(call), now, is_open)
        self._member.open(handle, Offer(LOOKUP, attempt), now)
        if len(self.open) > MAX_OPEN:
            self._member.cancel(handle)

    def ended(self, attempt: bytes, tag: bytes, verdict: bytes) -> None:
        """An offload's nodes have been given its verdict."""
        if codes.STORED in verdict:
            self._tags[attempt] = tag
            if len(self._tags) > MAX_REMEMBERED:
                self._tags.popitem(last=False)
        for handle, repeat in list(self.open.items()):
            if repeat.attempt == attempt:
                repeat.first_is_open = False
                self._settle(handle)

    def holds_up(self, handle: int, read: Submit) -> bool:
        if self.open and read.kind == RELOAD and _keys(read) & self._doubtful_keys():
            self._held[handle] = None
        return handle in self._held

    def started(self, started: Started) -> None:
        attempt = self.open[started.handle].attempt
        self._member.vote(started.handle, Vote(started.operation, attempt, codes.whole(codes.HIT)))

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
        if repeat is None or repeat.first_is_open or repeat.by_all is None:
            return
        del self.open[handle]
        if not repeat.by_all and (tag := self._tags.pop(repeat.attempt, None)):
            self._withdraw(repeat.call, tag)
        held, self._held = self._held, {}
        for reload in held:
            self._resume(reload)


def _keys(call: Submit) -> set[bytes]:
    ends = accumulate(call.lengths, initial=0)
    return {call.keys[start:end] for start, end in pairwise(ends)}
