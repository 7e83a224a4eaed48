"""One question from a node to another."""

from array import array
from collections.abc import Callable
from typing import Generic, TypeVar

from msgspec import msgpack

from kvpact.cluster.map.storemap import MAX_NEWS_BYTES
from kvpact.cluster.timing import CALL_TIMEOUT_S
from kvpact.net.links import Link, Refusal
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import PURPOSE, AskMap, MapNews, Request

A = TypeVar("A")

FetchMap = Callable[[str, bytes, bytes, Callable[[bytes], None]], None]
"""Given an address, the store's id and the known map's, it returns at once. Later, from any thread,
it gives that node's packed map; empty if that is the known one, or if there was no answer."""


def ask_peer(
    network: TcpNetwork,
    address: str,
    store_id: bytes,
    request: Request,
    answer: type[A],
    done: Callable[[A | Refusal], None],
) -> None:
    """From any thread. `done` is called once, on the loop's."""
    question = _Question(request, answer, done)
    network.loop.call_from_thread(lambda: question.dial(network, address, store_id))


def fetch_map_over(
    network: TcpNetwork, address: str, store_id: bytes, known: bytes, done: Callable[[bytes], None]
) -> None:
    """A `FetchMap`."""

    def answered(news: MapNews | Refusal) -> None:
        done(news.packed_map if isinstance(news, MapNews) else b"")

    ask_peer(network, address, store_id, AskMap(known), MapNews, answered)


class _Question(Generic[A]):
    def __init__(
        self, request: Request, answer: type[A], done: Callable[[A | Refusal], None]
    ) -> None:
        self._request, self._answer, self._waiting = request, answer, [done]

    def dial(self, network: TcpNetwork, address: str, store_id: bytes) -> None:
        try:
            self._attempt = network.dial(address, PURPOSE, store_id, self._opened, self._finish)
        except ValueError as error:  # a key in etcd that is no address
            self._waiting.pop()(Refusal(str(error), final=True))
        else:
            network.loop.call_later(CALL_TIMEOUT_S, lambda: self.on_close("no answer"))

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self._finish(msgpack.decode(message, type=self._answer))

    def on_close(self, cause: str) -> None:
        self._finish(Refusal(cause, final=False))

    def _opened(self, link: Link, _: bytes) -> None:
        link.handler, link.max_message = self, MAX_NEWS_BYTES
        link.send(msgpack.encode(self._request))

    def _finish(self, outcome: A | Refusal) -> None:
        if self._waiting:
            self._waiting.pop()(outcome)
            self._attempt.abandon()
