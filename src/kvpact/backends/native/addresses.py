"""Notices that an address has come to lead to another node."""

from array import array
from collections.abc import Callable

from msgspec import DecodeError, msgpack

from kvpact.net.links import Attempt, Link, Network, Refusal
from kvpact.protocol.messages import PURPOSE, NodeGreeting
from kvpact.timing import ADDRESS_CHECK_S


class Occupants:
    """Which node last answered at each address. Between two surprises no node answers at two
    addresses, so the answers of n addresses are those of n nodes."""

    def __init__(self, racks: dict[str, str]) -> None:
        """It keeps `racks` up to date, by address."""
        self._racks = racks
        self._volumes: dict[str, bytes] = {}
        self._addresses: dict[bytes, str] = {}

    def note_rack(self, address: str, rack: str) -> None:
        self._racks.pop(address, None)
        if rack:
            self._racks[address] = rack

    def is_surprise(self, address: str, volume: bytes) -> bool:
        """Notes who has answered. True if another node had that address, or this one another."""
        expected = self._addresses.get(volume, address), self._volumes.get(address, volume)
        self._addresses[volume], self._volumes[address] = address, volume
        return expected != (address, volume)


class AddressCheck:
    """Calls the address of an open link from time to time, to see who answers.

    When a name, a proxy or a NAT is pointed elsewhere, links that are open stay where they are.
    Their replicas would then share no block with those that called later."""

    def __init__(
        self,
        network: Network,
        address: str,
        process: bytes,
        moved: Callable[[], None],
    ) -> None:
        """`process` is the one at the other end of the link."""
        self._network, self._address, self._process, self._moved = network, address, process, moved
        # A fleet's links open together, when a node is back.
        self._due_s = network.loop.now + ADDRESS_CHECK_S * network.rng.uniform(0.5, 1)
        self._attempt: Attempt | None = None

    def tick(self) -> None:
        now, attempt = self._network.loop.now, self._attempt
        if now >= (attempt.started_s + ADDRESS_CHECK_S if attempt else self._due_s):
            self.close()
            self._due_s = now + ADDRESS_CHECK_S
            self._attempt = self._network.dial(
                self._address, PURPOSE, b"", self._opened, self._failed
            )

    def close(self) -> None:
        attempt, self._attempt = self._attempt, None
        if attempt:
            attempt.abandon()

    def _opened(self, link: Link, greeting: bytes) -> None:
        link.handler = self
        self.close()
        try:
            said = msgpack.decode(greeting, type=NodeGreeting)
        except DecodeError:
            return
        if said.process != self._process:
            self._moved()

    def _failed(self, refusal: Refusal) -> None:
        """A link that works is better than none."""
        self._attempt = None

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        pass

    def on_close(self, cause: str) -> None:
        pass
