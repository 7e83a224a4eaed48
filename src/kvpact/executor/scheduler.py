"""The executor's ends of the rings to its ranks' schedulers."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import msgpack

from kvpact import crashpoints
from kvpact.executor.gathering import Call
from kvpact.ipc.channel import REQUESTS_READ, RESULTS_READ, STATE, Channel
from kvpact.ipc.records import Done, Readiness, Result
from kvpact.ipc.unpaired import UnpairedNames
from kvpact.protocol import codes

_encode = msgpack.Encoder().encode


class Observer(Protocol):
    """Is told of one scheduler's calls."""

    def taken(self, handle: int, kind: int) -> None: ...
    def done(self, handle: int) -> None: ...


class SchedulerLink:
    def __init__(self, index: int, rank: int, channel: Channel) -> None:
        self.index, self.rank = index, rank  # among the executor's ranks, and in the replica
        self.channel, self.words = channel, channel.words
        self.observer: Observer | None = None
        self.open: dict[int, Call] = {}  # that this executor took, by handle
        self.unpaired = UnpairedNames(channel.unpaired)
        self.read_request = channel.requests.read
        self.read_to = self.words[REQUESTS_READ]
        self.must_ring = True
        self._write_result = channel.results.write
        self._written = channel.results.end(self.words[RESULTS_READ])

    def write(self, result: Result) -> None:
        end = self._write_result(self._written, _encode(result), self.words[RESULTS_READ])
        assert end is not None, "the ring has room for the results of every open call"
        self._written, self.must_ring = end, True
        if self.open.pop(result.handle, None) and self.observer:
            self.observer.done(result.handle)


class Schedulers:
    def __init__(self, channels: dict[int, Channel]) -> None:
        """By rank, and rising."""
        self.links = [SchedulerLink(n, *each) for n, each in enumerate(channels.items())]
        self.readiness = Readiness()

    @property
    def has_requests(self) -> bool:
        return any(link.read_request(link.read_to) for link in self.links)

    def deliver(self, handles: Sequence[int], done: Done) -> None:
        """Give each rank the same result, under its own handle."""
        for link in self.links:
            done.handle = handles[link.index]
            link.write(done)
            if crashpoints.armed and codes.any_yes(done.codes):
                crashpoints.reach("reported")

    def set(self, word: int, value: int) -> None:
        for link in self.links:
            link.words[word] = value

    def publish(self, state: int, readiness: Readiness) -> None:
        is_news, self.readiness = readiness != self.readiness, readiness
        for link in self.links:
            if is_news or state != link.words[STATE]:
                link.channel.readiness.put(_encode(readiness))
                link.words[STATE], link.must_ring = state, True

    def flush(self) -> None:
        for link in self.links:
            if link.must_ring:
                link.must_ring = False
                link.channel.result_bell.ring()
