"""Doorbells between processes and threads. Ringing one never waits."""

import os
import select
from collections.abc import Callable, Iterable
from functools import partial
from typing import Protocol

from kvpact.ipc._ring import clear_bell, ring_bell


class Bell(Protocol):
    """Stays rung until it is cleared."""

    def ring(self) -> None: ...
    def clear(self) -> None: ...
    def close(self) -> None: ...
    def fileno(self) -> int: ...


class EventBell:
    def __init__(self, fd: int | None = None) -> None:
        self._fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC) if fd is None else fd
        # As methods, they would add three calls in Python for each rank to each operation.
        self.ring: Callable[[], None] = partial(ring_bell, self._fd)
        self.clear: Callable[[], None] = partial(clear_bell, self._fd)

    def close(self) -> None:
        os.close(self._fd)

    def fileno(self) -> int:
        return self._fd


def wait_readable(fds: Iterable[int], timeout_s: float | None) -> bool:
    poller = select.poll()
    for fd in fds:
        poller.register(fd, select.POLLIN)
    return bool(poller.poll(None if timeout_s is None else max(timeout_s, 0) * 1000))
