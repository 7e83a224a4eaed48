"""A taker's link to the giver that it is asking for copies. All of it runs on the loop's thread."""

from array import array
from collections.abc import Callable

from msgspec import msgpack, structs

from kvpact.membership.timing import PIECE_S
from kvpact.wire.clocks import read_clocks
from kvpact.wire.links import Attempt, Link, ProtocolError, Refusal
from kvpact.wire.store_messages import PIECE_BYTES, PURPOSE, AskCopies, Copies, Echo
from kvpact.wire.tcp import TcpNetwork

Done = Callable[[Copies | Refusal], None]

_decode = msgpack.Decoder(Copies | Echo).decode


class TcpCouriers:
    def __init__(self, network: TcpNetwork) -> None:
        self._network = network
        self._call: _Call | None = None

    def ask(self, giver: str, store_id: bytes, ask: AskCopies, done: Done) -> None:
        if not (self._call and self._call.is_open and self._call.giver == giver):
            self.hang_up()
            self._call = _Call(self._network, giver, store_id)
        self._call.ask(ask, done)

    def hang_up(self) -> None:
        if call := self._call:
            self._call = None
            call.close()

    def later(self, delay_s: float, call: Callable[[], None]) -> None:
        self._network.loop.call_later(delay_s, call)


class _Call:
    def __init__(self, network: TcpNetwork, giver: str, store_id: bytes) -> None:
        self.giver, self.is_open = giver, True
        self._network, self._loop = network, network.loop
        self._link: Link | None = None
        self._attempt: Attempt | None = None
        self._question, self._due_s = b"", 0.0
        self._done: Done | None = None
        try:
            self._attempt = network.dial(giver, PURPOSE, store_id, self._opened, self._fail)
        except ValueError as error:  # a key in etcd that is no address
            refusal = Refusal(str(error), final=True)
            self._loop.call_later(0, lambda: self._fail(refusal))
        self._loop.call_later(PIECE_S, self._check)

    def ask(self, ask: AskCopies, done: Done) -> None:
        dated = structs.replace(ask, unix_s=self._network.date())
        self._question, self._done = msgpack.encode(dated), done
        self._due_s = self._loop.now + PIECE_S
        if self._link:
            self._link.send(self._question)

    def close(self) -> None:
        self._done, self.is_open = None, False
        if self._attempt:
            self._attempt.abandon()

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        if isinstance(answer := _decode(message), Echo):
            if self._link:  # a giver sends one only for the clocks
                self._link.send(msgpack.encode(read_clocks(self._network)))
                self._link.send(msgpack.encode(Echo()))
            return
        if (done := self._done) is None:
            raise ProtocolError("copies that were not asked for")
        done(answer)  # if that raises, the link closes and `done` hears of it
        self._done = None

    def on_close(self, cause: str) -> None:
        self._fail(Refusal(cause, final=False))

    def _opened(self, link: Link, _: bytes) -> None:
        self._link, link.handler, link.max_message = link, self, 2 * PIECE_BYTES
        link.send(self._question)

    def _check(self) -> None:
        if self._done and self._loop.now >= self._due_s:
            self.on_close("no answer")
        elif self.is_open:
            left_s = self._due_s - self._loop.now if self._done else PIECE_S
            self._loop.call_later(left_s, self._check)

    def _fail(self, refusal: Refusal) -> None:
        done = self._done
        self.close()
        if done:
            done(refusal)
