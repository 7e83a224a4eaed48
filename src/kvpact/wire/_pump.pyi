from array import array
from collections.abc import Sequence
from typing import TypeAlias

_Extents: TypeAlias = list[tuple[int, int]] | tuple[bytes, Sequence[int]]  # see transfer.py

def gather(memory: memoryview, extents: _Extents, size: int, /) -> bytes:
    """The first `size` bytes of the extents."""

def scatter(memory: memoryview, extents: _Extents, data: memoryview, /) -> None:
    """Copy `data` to the start of the extents. A negative offset discards."""

def mix_checksums(
    memory: memoryview, extents: _Extents, slice_bytes: int, sums: array[int], /
) -> None:
    """XOR the XXH3-64 of each slice in the extents into its sum."""

class Transfer:
    """Sends `head`, the extents of `memory`, and `sums` if `sums_follow`. With no head it receives
    them instead. Given the `file` that `memory` maps, a sender lends the kernel its pages, and
    with -1 it copies them. Unless `slice_bytes` is 0 it does what `mix_checksums` does on the way.
    The first `skip` bytes count as moved."""

    def __init__(
        self,
        socket: int,
        file: int,
        head: bytes | memoryview | None,
        memory: memoryview,
        extents: _Extents,
        sums: array[int],
        slice_bytes: int,
        sums_follow: bool,
        skip: int,
        /,
    ) -> None: ...
    @property
    def moved(self) -> int: ...
    @property
    def outcome(self) -> int | None:
        """None while unfinished, and then 0 or an errno."""

    def step(self) -> int | None:
        """Move what the socket allows, on this thread. Returns `outcome`."""

class Workers:
    """Transfers in one direction, in order for each socket. A socket's number is written to the
    pipe `notices` when a transfer on it fails, or has been received."""

    def __init__(self, epoll: int, notices: int, sending: bool, sockets: int, /) -> None: ...
    def work(self) -> None:
        """Take turns on this thread, until `notices` is added to `epoll`."""

    def add(self, transfer: Transfer, /) -> None: ...
    def forget(self, socket: int, /) -> None:
        """Drop the socket's transfers. Once this returns no thread touches their memory."""
