"""The executor's ends of the rings to its ranks' schedulers.

A rank is known here by its index among the executor's ranks. What is done for every call and every
rank goes through `map`, since a loop over the ranks would cost as much as the call's own work.
"""

from collections.abc import Callable, Sequence
from itertools import repeat
from operator import itemgetter, setitem
from typing import Protocol

from msgspec import msgpack

from kvpact import crashpoints
from kvpact.executor.gathering import Call
from kvpact.ipc import ring
from kvpact.ipc.channel import REQUESTS_READ, RESULTS_READ, STATE, Channel
from kvpact.ipc.records import Done, Readiness, Result
from kvpact.ipc.unpaired import UnpairedNames
from kvpact.keys.chains import Plan
from kvpact.protocol import codes

Head = tuple[bytes, int]
"""A ring's next record, and its handle."""

_encode = msgpack.Encoder().encode
_put: Callable[..., None] = setitem
_results_read = itemgetter(RESULTS_READ)


class Observer(Protocol):
    """Is told of one scheduler's calls."""

    def taken(self, handle: int, kind: int) -> None: ...
    def done(self, handle: int) -> None: ...


class SchedulerLink:
    def __init__(self, index: int, rank: int, channel: Channel) -> None:
        self.index, self.rank = index, rank
        self.channel, self.words = channel, channel.words
        self.unpaired = UnpairedNames(channel.unpaired)


class Schedulers:
    def __init__(self, by_rank: dict[int, Channel]) -> None:
        """The ranks rise."""
        channels = by_rank.values()
        self.links = [SchedulerLink(n, *each) for n, each in enumerate(by_rank.items())]
        self.observers: dict[int, Observer] = {}  # by index
        self.readiness = Readiness()
        self.open: list[dict[int, Call]] = [{} for _ in channels]  # that this executor took
        self.read_to = [channel.words[REQUESTS_READ] for channel in channels]
        self._words = [channel.words for channel in channels]
        self._requests = [channel.requests.memory for channel in channels]
        self._results = [channel.results.memory for channel in channels]
        self._written = [channel.results.end(channel.words[RESULTS_READ]) for channel in channels]
        self._bells = dict.fromkeys(channel.result_bell for channel in channels)
        self.unrung = dict(self._bells)

    def heads(self) -> list[Head | None]:
        return list(map(ring.read_record, self._requests, self.read_to))

    def advance(self, index: int, handle: int) -> None:
        """A successor will not read that record."""
        self.read_to[index] = self._words[index][REQUESTS_READ] = handle

    def advance_all(self, handles: Sequence[int]) -> None:
        self.read_to[:] = handles
        any(map(_put, self._words, repeat(REQUESTS_READ), handles))

    def take(self, index: int, handle: int, call: Call) -> None:
        self.open[index][handle] = call
        if index in self.observers:
            self.observers[index].taken(handle, call.key[0])

    def take_all(self, call: Call) -> None:
        any(map(_put, self.open, call.handles, repeat(call)))
        for index, observer in self.observers.items():
            observer.taken(call.handles[index], call.key[0])

    def write(self, index: int, result: Result) -> None:
        read_to, record = self._words[index][RESULTS_READ], _encode(result)
        end = ring.write_record(self._results[index], self._written[index], record, read_to)
        assert end, "the ring has room for the results of every open call"
        self._written[index], self.unrung[self.links[index].channel.result_bell] = end, None
        if self.open[index].pop(result.handle, None) and index in self.observers:
            self.observers[index].done(result.handle)

    def deliver(
        self,
        handles: Sequence[int],
        verdict: bytes,
        plan: Plan | None,
        stamps: bytes,
        details: bytes = b"",
    ) -> None:
        """Give each rank the same result, under its own handle."""
        if "reported" in crashpoints.armed and codes.any_yes(verdict):
            self.write(0, Done(handles[0], verdict, plan, stamps, details))
            crashpoints.reach("reported")
        records = map(_encode, map(Done, handles, *map(repeat, (verdict, plan, stamps, details))))
        read_to = map(_results_read, self._words)
        ends = map(ring.write_record, self._results, self._written, records, read_to)
        self._written = list(filter(None, ends))
        assert len(self._written) == len(handles), "each ring has room, as in `write`"
        self.unrung |= self._bells
        list(map(dict.pop, self.open, handles, repeat(None)))
        for index, observer in self.observers.items():
            observer.done(handles[index])

    def set(self, word: int, value: int) -> None:
        for words in self._words:
            words[word] = value

    def publish(self, state: int, readiness: Readiness) -> None:
        is_news, self.readiness = readiness != self.readiness, readiness
        for link in self.links:
            if is_news or state != link.words[STATE]:
                link.channel.readiness.put(_encode(readiness))
                link.words[STATE], self.unrung[link.channel.result_bell] = state, None

    def flush(self) -> None:
        for bell in self.unrung:
            bell.ring()
        self.unrung.clear()
