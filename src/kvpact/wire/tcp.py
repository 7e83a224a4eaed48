"""The network of a real process."""

import socket
from collections.abc import Callable, Sequence
from random import Random

from kvpact.wire import handshake
from kvpact.wire.links import Admit, Attempt, Opened, Refusal
from kvpact.wire.loop import Loop
from kvpact.wire.pump import Pump


class TcpNetwork(handshake.Network):
    def __init__(self, loop: Loop, pump: Pump, secret: bytes) -> None:
        super().__init__(loop, pump, secret)
        self.rng = Random()

    def dial(
        self,
        address: str,
        purpose: str,
        greeting: bytes,
        opened: Opened,
        failed: Callable[[Refusal], None],
    ) -> Attempt:
        return handshake.Dial(self, address, purpose, greeting, opened, failed)

    def accept(
        self,
        listener: socket.socket,
        purpose: str,
        admit: Admit,
        opened: Opened,
        addresses: Sequence[str] = (),
    ) -> None:
        door = handshake.Door(self, listener, purpose, admit, opened)

        def tick() -> None:
            door.tick()
            self.loop.call_later(0.5, tick)

        tick()
