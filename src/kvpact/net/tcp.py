"""The network of a real process."""

import socket
import time
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from kvpact.linux import boot_id
from kvpact.net.acceptor import Acceptor
from kvpact.net.address import aliases, parse_addresses
from kvpact.net.dial import Dial
from kvpact.net.endpoint import Endpoint
from kvpact.net.links import Admit, Attempt, Opened, Refusal
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump


class TcpNetwork(Endpoint):
    """`kvpact.net.links.Network` describes the methods."""

    def __init__(self, loop: Loop, pump: Pump, secret: bytes) -> None:
        super().__init__(loop, pump, secret)
        self.rng = Random()
        self.clock = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
        self.raw_clock = partial(time.clock_gettime, time.CLOCK_MONOTONIC_RAW)
        self.date = time.time
        self._machine = boot_id().encode()

    def machine(self) -> bytes:
        return self._machine

    def dial(
        self,
        address: str,
        purpose: str,
        greeting: bytes,
        opened: Opened,
        failed: Callable[[Refusal], None],
    ) -> Attempt:
        return Dial(self, address, purpose, greeting, opened, failed)

    def accept(
        self,
        listener: socket.socket,
        purpose: str,
        admit: Admit,
        opened: Opened,
        addresses: Sequence[str] = (),
    ) -> None:
        own = parse_addresses(addresses) if addresses else []
        Acceptor(self, listener, purpose, admit, opened, own + aliases())
