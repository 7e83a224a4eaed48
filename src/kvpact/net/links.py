"""What protocol code may assume of a network.

The executor and the store node take their links, their time and their randomness from a `Network`
and from nowhere else. So the same code runs over TCP (`kvpact.net.tcp`) and in the simulation.
Every callback comes from the loop, and `dial` never calls back before it has returned.
"""

from array import array
from collections.abc import Callable, Sequence
from random import Random
from typing import Any, Protocol

from msgspec import Struct

from kvpact.net._pump import ProtocolError as ProtocolError
from kvpact.net.transfer import Payload


class Refusal(Struct, array_like=True, tag=True):
    """Why there is no link."""

    reason: str
    final: bool = True  # trying again cannot help


REFUSED = Refusal("connection refused", final=False)
"""Nothing listens at the address."""
OWN_SHORTAGE = "this machine can open no more connections: "
"""Opens the reason for a failed dial that says nothing of the other side."""


class Handler(Protocol):
    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> Payload | None:
        """Handle a frame. If it has slices, say where they go."""

    def on_close(self, cause: str) -> None:
        """Called once, whichever side closed the link."""


class Link(Protocol):
    """Frames in order, to and from a process that has proved the secret."""

    handler: Handler  # set by whoever is given the link
    max_message: int  # a longer message closes the link
    closed: bool
    reached: str  # on the listener's side: the numeric address that the caller connected to
    written: int  # bytes given to `send`
    sizes: "array[int]"  # during `on_frame`: each slice's stored size, or none if all are plain

    @property
    def busy(self) -> bool:
        """Whether a frame is half-way in or waits to go out."""

    @property
    def receiving(self) -> bool:
        """Whether a frame is half-way in."""

    @property
    def received(self) -> int:
        """Bytes that have arrived, those of a frame that is half-way in included."""

    @property
    def queued_bytes(self) -> int:
        """Memory held by copies that the other side has not taken."""

    @property
    def host(self) -> str:
        """The other side's machine."""

    @property
    def least_round_trip_s(self) -> float:
        """That its packets have lately had, or `inf`. No wait for a process counts."""

    def progress(self, up_to: int = ...) -> int:
        """Bytes received, plus those of the first `up_to` written that the other kernel has."""

    def send(self, message: bytes, payload: Payload | None = None, /) -> None:
        """Queue a frame, which leaves at the loop's next flush at the latest."""

    def flush(self) -> None: ...

    def discard_slices(self) -> None:
        """Throw away the rest of the slices that are half-way in. After this nothing touches their
        memory. The payload still ends in `arrived`."""

    def close(self, cause: str, reset: bool = True) -> None:
        """After this nothing touches a payload's memory. A reset drops what is still unread."""


class Attempt(Protocol):
    """One attempt to reach an address. Whoever started it times it out."""

    @property
    def started_s(self) -> float:
        """What to time it from. This keeps up with the clock while a name is being looked up,
        which takes as long as the system's resolver allows."""

    @property
    def heard_s(self) -> float:
        """When the other side last answered a step of the handshake, or else `started_s`."""

    @property
    def is_challenged(self) -> bool:
        """Whether the other process has spoken. Its kernel connects even while it is paused."""

    def abandon(self) -> None:
        """Give up, or close the link if it has opened. `failed` is not called after this."""


class EventLoop(Protocol):
    now: float  # seconds that this process has run; its own pauses do not count
    before_sleep: list[Callable[[], None]]  # each is called once, by the next `flush`

    def flush(self) -> None: ...

    def call_from_thread(self, call: Callable[[], None]) -> None: ...


Opened = Callable[[Link, bytes], None]
"""Is given a new link and the other side's greeting, and sets the link's handler."""
Admit = Callable[[bytes], bytes | Refusal]
"""Answers a caller's greeting with our own, or refuses the caller."""


class Network(Protocol):
    @property
    def loop(self) -> EventLoop: ...

    @property
    def rng(self) -> Random: ...

    def clock(self) -> float:
        """Seconds on a clock that runs through pauses, and that all of a machine shares."""

    def raw_clock(self) -> float:
        """Seconds on a clock whose pace NTP leaves alone. A slew of the date changes `clock`'s."""

    def machine(self) -> bytes:
        """A name that all processes give which share those clocks."""

    def date(self) -> float:
        """Unix time. Machines may disagree on it."""

    def dial(
        self,
        address: str,
        purpose: str,
        greeting: bytes,
        opened: Opened,
        failed: Callable[[Refusal], None],
    ) -> Attempt: ...

    def accept(
        self,
        listener: Any,
        purpose: str,
        admit: Admit,
        opened: Opened,
        addresses: Sequence[str] = (),
    ) -> None:
        """Accept callers for as long as the loop runs. `listener` is whatever this network listens
        on: for TCP, a socket. `addresses` are those by which callers are meant to reach it."""
