"""Bounds on what all of a node's clients may hold together: descriptors and buffered answers."""

import logging
from collections import OrderedDict
from collections.abc import Iterator
from typing import TYPE_CHECKING

from kvpact.linux import descriptor_limit

if TYPE_CHECKING:
    from kvpact.store.session import Session

MAX_SESSIONS = 1 << 16
MAX_BACKLOG_BYTES = 256 << 20

log = logging.getLogger(__name__)


class Clients:
    def __init__(self) -> None:
        self._limit = min(MAX_SESSIONS, descriptor_limit() // 2)
        self._backlogs: OrderedDict[Session, int] = OrderedDict()  # the longest idle first
        self._backlog_bytes = 0  # their sum, which may count answers that have left since
        self._crowded = False

    def __len__(self) -> int:
        return len(self._backlogs)

    def __iter__(self) -> Iterator["Session"]:
        return iter(self._backlogs)

    def add(self, session: "Session") -> None:
        if len(self._backlogs) >= self._limit:
            if not self._crowded:
                log.warning("%d connections are open, so each new one ends the idlest", self._limit)
            self._crowded = True
            next(iter(self._backlogs)).link.close("idle the longest")
        self._backlogs[session] = 0

    def remove(self, session: "Session") -> None:
        self._backlog_bytes -= self._backlogs.pop(session)

    def charge(self, session: "Session") -> None:
        """The session has asked for something, or been answered."""
        if session in self._backlogs:
            self._backlogs.move_to_end(session)
            self._measure(session)
            if self._backlog_bytes > MAX_BACKLOG_BYTES:
                self._shed()

    def _measure(self, session: "Session") -> None:
        backlog = session.backlog_bytes()
        self._backlog_bytes += backlog - self._backlogs[session]
        self._backlogs[session] = backlog

    def _shed(self) -> None:
        for session in [session for session, backlog in self._backlogs.items() if backlog]:
            session.link.flush()
            if not session.link.closed:
                self._measure(session)
        for session in sorted(self._backlogs, key=self._backlogs.__getitem__, reverse=True):
            if self._backlog_bytes <= MAX_BACKLOG_BYTES * 3 // 4:
                return
            session.link.close("does not read its answers")
