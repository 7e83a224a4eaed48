"""All that the disk tier takes from outside. `mounts.py` gives the real thing, and the simulation
its own."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Protocol

from kvpact.node.disk.budget import Allowance
from kvpact.node.disk.layout import PLAIN_VERSION
from kvpact.protocol.horizons import Record as Record


class Device(Protocol):
    """A drive's blocks and its log. Any call may raise OSError, or hang. Reads run beside other
    calls. Buffers are views of single bytes, and are moved whole."""

    name: str

    def size(self) -> int: ...
    def resize(self, size: int) -> None: ...
    def read(self, at: int, buffers: Sequence[memoryview]) -> None: ...
    def write(self, at: int, buffers: Sequence[memoryview]) -> None: ...
    def sync(self) -> None: ...

    def next_data(self, at: int) -> int:
        """Where the first bytes from `at` on are that may ever have been written."""

    def read_log(self) -> tuple[list[Record], bool]:
        """What can be read, and whether that is all. A new drive's log is not whole."""

    def mend_log(self) -> None:
        """Makes it whole, of what could be read. Synced."""

    def add_to_log(self, records: list[Record]) -> None:
        """Those that it lacks. Synced."""


class Port(NamedTuple):
    """The way to one drive."""

    name: str
    open: Callable[[], Device]  # is called through `run`, and again if the drive then fails to open
    # Makes a call away from the loop, beside any others. Once it has ended, the second function is
    # called on the loop, with its result or its exception.
    run: Callable[[Callable[[], Any], Callable[[Any], None]], None]


class Disks(NamedTuple):
    node_id: bytes
    capacity_bytes: int  # of each
    allowance: Allowance
    ports: Sequence[Port]
    records: Sequence[Record] = ()  # that have been read from them already
    version: int = PLAIN_VERSION  # of a new drive's label
