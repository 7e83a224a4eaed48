"""Doorbells between processes and threads. Ringing one never waits."""

import ctypes
import os
import select
import struct
from collections.abc import Iterable
from typing import Protocol

# Called with the GIL held: giving it up could cost the scheduler a 5 ms wait to get it back.
_libc = ctypes.PyDLL(None)
_ONE = struct.pack("Q", 1)
_SCRATCH = ctypes.create_string_buffer(8)


class Bell(Protocol):
    """Stays rung until it is cleared."""

    def ring(self) -> None: ...
    def clear(self) -> None: ...
    def close(self) -> None: ...
    def fileno(self) -> int: ...


class EventBell:
    def __init__(self, fd: int | None = None) -> None:
        self._fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC) if fd is None else fd

    def ring(self) -> None:
        _libc.write(self._fd, _ONE, 8)

    def clear(self) -> None:
        _libc.read(self._fd, _SCRATCH, 8)

    def close(self) -> None:
        os.close(self._fd)

    def fileno(self) -> int:
        return self._fd


def wait_readable(fds: Iterable[int], timeout_s: float | None) -> bool:
    poller = select.poll()
    for fd in fds:
        poller.register(fd, select.POLLIN)
    return bool(poller.poll(None if timeout_s is None else max(timeout_s, 0) * 1000))
