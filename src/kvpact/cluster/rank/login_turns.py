"""Lets one of a machine's ranks ask etcd for all of them.

Each login costs etcd a slow hash, and a fleet's ranks start together. So they take turns by a lock
on a file, whose time says when etcd last answered. The others ask the nodes that it named.
"""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from math import inf
from pathlib import Path

from kvpact.cluster.timing import ELECTION_S

LONGEST_WAIT_S = 2 * ELECTION_S  # the rank whose turn it is may be paused


class LoginTurns:
    def __init__(self, path: Path | None) -> None:
        """With no path, every turn is this rank's."""
        self.in_use = path is not None
        self._path = path
        self._waiting_s = inf  # since when
        self._has_used_answer = False

    @contextmanager
    def take(self) -> Iterator[bool]:
        """Whether this rank should ask etcd now."""
        with ExitStack() as stack:
            is_own = self._try(stack) or time.monotonic() > self._waiting_s + LONGEST_WAIT_S
            self._waiting_s = inf if is_own else min(self._waiting_s, time.monotonic())
            yield is_own

    def note_answer(self) -> None:
        self._has_used_answer = True
        with suppress(OSError):
            if self._path:
                self._path.write_bytes(b"answered")

    def _try(self, stack: ExitStack) -> bool:
        if self._path is None:
            return True
        try:
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            file = stack.enter_context(self._path.open("ab"))
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            status = os.fstat(file.fileno())
        except OSError as error:
            return not isinstance(error, BlockingIOError)
        # Only once: a rank that looks again has found that answer wanting.
        is_fresh = status.st_size > 0 and abs(time.time() - status.st_mtime) < ELECTION_S
        if is_fresh and not self._has_used_answer:
            self._has_used_answer = True
            return False
        return True
