"""Takes an offload's blocks back out of the store if its id or name turns out to have been reused.

A rank that skipped the first attempt pairs its second with the first of its peers, and nothing
shows that until one of them repeats the call. That rank then asks its peers whether they have
repeated it as often. If all have, none skipped it, and the blocks stay. Otherwise they may mix two
attempts, and are withdrawn. Until that is settled this rank neither reloads nor offloads any of
them. An offload would end as a hit of blocks that are about to go, so it also waits for the nodes
to have dropped them. Its peers wait with it, by a roll call. If they have begun without one, it
ends as REPEATED, and all begin it again.

Any rank may withdraw them by itself, so this needs no agreement. It thus works between two epochs,
and while a rank closes. The withdrawal is prepared first, so it takes place if this executor dies.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import accumulate, count, pairwise
from math import inf

from msgspec import Struct, msgpack
from xxhash import xxh3_128_digest

from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.ipc.records import OFFLOAD, RELOAD, Submit
from kvpact.ipc.writes import RepeatCounts, Writes
from kvpact.protocol import codes
from kvpact.protocol.messages import Id
from kvpact.timing import NODE_SILENCE_S, OVERDUE_S, PEER_TIMEOUT_S

MAX_OPEN = 256  # for each rank. Beyond that, blocks are withdrawn without asking

_encode = msgpack.Encoder().encode


class RepeatCount(Struct, array_like=True, gc=False, tag=40):
    """Some ranks have repeated the call that made this write, at least so many times."""

    attempt: Id
    tag: Id
    count: int
    ranks: list[int]  # of the sender
    asks: bool  # a peer with such ranks says so too


class _Repeat(Struct):
    question: RepeatCount
    keys: set[bytes]  # that are in doubt
    asked_s: float
    number: int  # of the first attempt's write
    awaited: set[int]  # the ranks that have yet to repeat it
    given_up: bool = False


class Repeats:
    def __init__(
        self,
        counts: Mapping[int, RepeatCounts],
        size: int,
        send: Callable[[Sequence[int], RepeatCount], None],
        writes: Writes,
        verdicts: Verdicts,
        resume: Callable[[int], None],
    ) -> None:
        """`counts` are by rank, of `size` in all. `resume` is given a call that was held up."""
        self.open: dict[int, _Repeat] = {}  # the oldest first
        self._serials = count()
        self._counts, self._size, self._send = counts, size, send
        self._writes = writes
        self._verdicts = verdicts
        self._resume = resume
        self._unended: dict[int, int] = {}  # the numbers of open offloads' writes, by handle
        self._held: dict[int, None] = {}
        self._going: list[tuple[set[bytes], float]] = []  # withdrawn keys, with their `asked_s`
        self._answered_s = -inf

    def begun(self, handle: int, offload: Submit, tag: bytes) -> None:
        """Before this rank sends a slice of it, or votes."""
        self._unended[handle] = self._writes.add(_attempt(offload), tag)

    def ended(self, handle: int, verdict: bytes) -> None:
        """An operation has its verdict, and an offload's nodes have been given it."""
        self._held.pop(handle, None)
        if (number := self._unended.pop(handle, None)) is None:
            return
        if failed := codes.STORED not in verdict and verdict[0] != codes.UNDECIDED:
            self._writes.forget(number)
        for serial, repeat in list(self.open.items()):
            if repeat.number == number:
                if failed:
                    self._verdicts.spare(repeat.question.tag)
                    repeat.given_up = True
                self._settle(serial)

    def add(self, rank: int, call: Submit, now: float) -> None:
        if (first := self._writes.latest(attempt := _attempt(call))) is None:
            return  # so this rank has voted for no write of it
        number, tag = first
        self._verdicts.prepare_withdrawal(tag, len(call.lengths))
        times = self._counts[rank].add(number, tag)
        question = RepeatCount(attempt, tag, times, self._repeaters(number, tag, times), asks=True)
        repeat = _Repeat(question, _keys(call), now, number, set(range(self._size)))
        self.open[next(self._serials)] = repeat
        repeat.given_up = len(self.open) > MAX_OPEN * len(self._counts)
        self._send(range(self._size), question)
        self._note(question)

    def link_up(self, peer: int) -> None:
        for repeat in self.open.values():
            self._send([peer], repeat.question)

    def receive(self, peer: int, heard: RepeatCount, now: float) -> None:
        if heard.asks and (first := self._writes.latest(heard.attempt)):
            number, tag = first
            if tag == heard.tag and (ranks := self._repeaters(number, tag, heard.count)):
                self._send([peer], RepeatCount(heard.attempt, tag, heard.count, ranks, asks=False))
                self._answered_s = now
        self._note(heard)

    def _repeaters(self, number: int, tag: bytes, times: int) -> list[int]:
        return [rank for rank, counts in self._counts.items() if counts.get(number, tag) >= times]

    def _note(self, news: RepeatCount) -> None:
        for serial, repeat in list(self.open.items()):
            if repeat.question.tag == news.tag and repeat.question.count <= news.count:
                repeat.awaited.difference_update(news.ranks)
                self._settle(serial)

    def is_needed(self, now: float) -> bool:
        """Whether a rank that closes should stay. Its last answer could go down with the link."""
        return bool(self.open) or now < self._answered_s + OVERDUE_S

    def doubts(self, call: Submit) -> bool:
        """Whether the call could meet a write that may be withdrawn, or is being."""
        if call.kind == OFFLOAD and _overlaps(call, (keys for keys, _ in self._going)):
            return True
        asked = (repeat.keys for repeat in self.open.values())
        return call.kind in (OFFLOAD, RELOAD) and _overlaps(call, asked)

    def holds_up(self, handle: int, call: Submit) -> bool:
        if (self.open or self._going) and self.doubts(call):
            self._held[handle] = None
        return handle in self._held

    def tick(self, now: float) -> None:
        """Other replicas may reload the blocks meanwhile, so `peer_timeout_s` adds no time."""
        if self._going:
            # A node that is away learns of the withdrawal before this rank's next request.
            since_s = now - PEER_TIMEOUT_S - NODE_SILENCE_S if self._verdicts.owed else inf
            self._going = [each for each in self._going if each[1] > since_s]
            self._resume_all()
        self.stop_asking(now - PEER_TIMEOUT_S)

    def stop_asking(self, asked_before_s: float) -> None:
        for serial, repeat in list(self.open.items()):
            if repeat.asked_s <= asked_before_s:
                repeat.given_up = True
                self._settle(serial)

    def _settle(self, serial: int) -> None:
        repeat = self.open.get(serial)
        if repeat is None or repeat.number in self._unended.values():
            return
        if repeat.awaited and not repeat.given_up:
            return
        del self.open[serial]
        tag = repeat.question.tag
        if repeat.awaited:
            self._verdicts.withdraw(tag)
            self._going.append((repeat.keys, repeat.asked_s))
            self._writes.forget(repeat.number)
        elif all(other.question.tag != tag for other in self.open.values()):
            self._verdicts.spare(tag)
        self._resume_all()

    def _resume_all(self) -> None:
        """Those that are still in doubt are held up again."""
        held, self._held = self._held, {}
        for handle in held:
            self._resume(handle)


def _attempt(call: Submit) -> bytes:
    """What two calls with one id or name, and the same keys and options, have in common. A switch
    of generation may lie between them."""
    keys = call.name or (call.lengths, call.keys, call.pieces)
    return xxh3_128_digest(_encode(("repeat", call.op_id, keys)))


def _overlaps(call: Submit, key_sets: Iterable[set[bytes]]) -> bool:
    keys = set[bytes]().union(*key_sets)
    return bool(keys) and not keys.isdisjoint(_keys(call))


def _keys(call: Submit) -> set[bytes]:
    ends = accumulate(call.lengths, initial=0)
    return {call.keys[start:end] for start, end in pairwise(ends)}
