"""Old names, kept until their callers have moved to `kvpact.wire.links` and `kvpact.wire.tcp`."""

from collections.abc import Callable
from typing import Any

from kvpact.linux import descriptor_limit
from kvpact.wire import dial
from kvpact.wire.acceptor import Acceptor
from kvpact.wire.address import aliases
from kvpact.wire.links import Refusal
from kvpact.wire.proofs import NONCE_BYTES, PROTOCOL_VERSION, Challenge, Hello, Proof
from kvpact.wire.tcp import TcpNetwork as Network

__all__ = [
    "NONCE_BYTES",
    "PROTOCOL_VERSION",
    "Challenge",
    "Dial",
    "Door",
    "Hello",
    "Network",
    "Proof",
    "Refusal",
    "descriptor_limit",
]

_Opened = Callable[[Any, bytes], None]


class Dial(dial.Dial):
    def __init__(
        self,
        network: Any,
        address: str,
        purpose: str,
        greeting: bytes,
        opened: _Opened,
        failed: Any,
    ) -> None:
        super().__init__(network, address, purpose, greeting, opened, failed)


class Door(Acceptor):
    def __init__(
        self, network: Any, listener: Any, purpose: str, admit: Any, opened: _Opened
    ) -> None:
        super().__init__(network, listener, purpose, admit, opened, aliases())

    def tick(self) -> None:
        pass
