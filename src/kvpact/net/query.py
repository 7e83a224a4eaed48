"""One question to each of some store nodes, for tools."""

from array import array
from collections.abc import Sequence

from msgspec import msgpack

from kvpact.net.address import resolve_secret
from kvpact.net.links import Link, Network, Refusal
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import PURPOSE, Answer, Unsupported
from kvpact.protocol.queries import AskStats, Identities, NodeStats, Tenants, Wiped
from kvpact.protocol.requests import Request

MAX_REPLY_BYTES = 8 << 20  # twice a page of identities with the longest descriptions

Reply = Answer | Identities | NodeStats | Tenants | Wiped
Outcome = Reply | ConnectionError
_decode = msgpack.Decoder(Reply | Unsupported).decode


class _Question:
    def __init__(self, network: Network, address: str, request: Request, greeting: bytes) -> None:
        self.outcome: Outcome | None = None
        self._address = address
        self._request = request
        self.dial = network.dial(address, PURPOSE, greeting, self._opened, self._failed)

    def _opened(self, link: Link, _: bytes) -> None:
        link.handler, link.max_message = self, MAX_REPLY_BYTES
        link.send(msgpack.encode(self._request))

    def _failed(self, refusal: Refusal) -> None:
        self.on_close(refusal.reason)

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        if isinstance(reply := _decode(message), Unsupported):
            return self.on_close(reply.reason)
        self.outcome = reply

    def on_close(self, cause: str) -> None:
        self.outcome = self.outcome or ConnectionError(f"{self._address}: {cause}")


def ask_nodes(
    addresses: Sequence[str],
    request: Request,
    secret: str | None = None,
    timeout_s: float = 2,
    greeting: bytes = b"",
) -> list[Outcome]:
    """Each node's reply, or why there was none. The nodes are asked at the same time, and
    the time that a name takes to look up does not count."""
    loop = Loop()
    network = TcpNetwork(loop, Pump(loop, 1), resolve_secret(secret))
    questions = [_Question(network, address, request, greeting) for address in addresses]
    waiting = questions
    while waiting:
        loop.flush()
        loop.run_once(min(timeout_s, 0.05))
        for question in waiting:
            if loop.now - question.dial.started_s > timeout_s:
                question.on_close(f"no answer within {timeout_s:g} s")
        waiting = [question for question in waiting if not question.outcome]
    for question in questions:
        question.dial.abandon()
    network.pump.close()
    loop.close()
    return [question.outcome for question in questions if question.outcome]


def node_stats(address: str, secret: str | None = None, timeout_s: float = 2) -> NodeStats:
    (outcome,) = ask_nodes([address], AskStats(0), secret, timeout_s)
    if isinstance(outcome, ConnectionError):
        raise outcome
    assert isinstance(outcome, NodeStats)
    return outcome
