"""The executor's end of the rings to its scheduler."""

from collections.abc import Iterator

from msgspec import msgpack

from kvpact.ipc.channel import REQUESTS_READ, RESULTS_READ, STATE, Channel
from kvpact.ipc.records import Named, Readiness, Recovered, Repeated, Request, Result, Stamps

MAX_REQUESTS_A_TURN = 256

_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Request).decode


class SchedulerLink:
    def __init__(self, channel: Channel) -> None:
        self.readiness = msgpack.decode(
            channel.readiness.get() or _encode(Readiness()), type=Readiness
        )
        self._channel, self._words = channel, channel.words
        self._read_request = channel.requests.read
        # A predecessor took the calls up to here, and may have left some without a result.
        self._read = self._inherited_calls = self._words[REQUESTS_READ]
        self._written = channel.results.end(self._words[RESULTS_READ])
        self._must_ring = True

    @property
    def has_requests(self) -> bool:
        return self._read_request(self._read) is not None

    def requests(self) -> Iterator[tuple[int, Request]]:
        """Some of the records that wait, with their handles. A successor ends the calls that this
        executor took, but knows nothing of a repeat. So that counts as read once it is acted on."""
        for _ in range(MAX_REQUESTS_A_TURN):
            if not (found := self._read_request(self._read)):
                return
            request, self._read = _decode(found[0]), found[1]
            if not isinstance(request, Repeated):
                self._words[REQUESTS_READ] = self._read
            yield self._read, request
            self._words[REQUESTS_READ] = self._read
        self._channel.request_bell.ring()

    def deliver(self, result: Result) -> None:
        end = self._channel.results.write(self._written, _encode(result), self._words[RESULTS_READ])
        assert end is not None, "the ring has room for the results of every open call"
        self._written = end
        self._must_ring |= not isinstance(result, Named | Stamps)

    def recover(self, code: int) -> None:
        """End the calls that a predecessor took."""
        if self._inherited_calls:
            self.deliver(Recovered(self._inherited_calls, code))
            self._inherited_calls = 0

    def publish(self, state: int, readiness: Readiness) -> None:
        if readiness != self.readiness or state != self._words[STATE]:
            self.readiness, self._must_ring = readiness, True
            self._channel.readiness.put(_encode(readiness))
            self._words[STATE] = state

    def flush(self) -> None:
        if self._must_ring:
            self._must_ring = False
            self._channel.result_bell.ring()
