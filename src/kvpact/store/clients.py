"""Which clients' links a node keeps open: the latest of each rank, within bounds on descriptors
and buffered answers."""

import logging
from collections import OrderedDict
from collections.abc import Iterator
from typing import TYPE_CHECKING

from kvpact.linux import descriptor_limit
from kvpact.timing import IDLE_LINK_S
from kvpact.wire.store_messages import Serial

if TYPE_CHECKING:
    from kvpact.store.session import Session

MAX_SESSIONS = 1 << 16
OWN_DESCRIPTORS = 32  # and a quarter of all are for callers that have yet to prove the secret
MAX_BACKLOG_BYTES = 256 << 20

log = logging.getLogger(__name__)


class Clients:
    def __init__(self) -> None:
        self._limit = min(MAX_SESSIONS, descriptor_limit() * 3 // 4 - OWN_DESCRIPTORS)
        self._backlogs: OrderedDict[Session, int] = OrderedDict()  # the longest idle first
        self._backlog_bytes = 0  # their sum, which may count answers that have left since
        self._silent: OrderedDict[Session, None] = OrderedDict()  # those that may not have asked
        self._crowded = False
        self._callers: dict[Session, bytes] = {}
        self._numbers: dict[bytes, dict[Session, int]] = {}  # of each caller's links

    def __len__(self) -> int:
        return len(self._backlogs)

    def __iter__(self) -> Iterator["Session"]:
        return iter(self._backlogs)

    def make_room(self, now: float) -> bool:
        """For a newcomer. Only a client that does not use its link gives way to one."""
        if len(self._backlogs) < self._limit:
            return True
        if not self._crowded:
            self._crowded = True
            log.warning("%d links are open, and no more fit; raise `ulimit -n`", self._limit)
        while self._silent:
            session, _ = self._silent.popitem(last=False)
            if session.asked_s is None:
                session.link.close("has asked for nothing")
                return True
        idlest = next(iter(self._backlogs), None)
        # An executor closes a link that has carried no work sooner than this.
        if idlest is None or now - (idlest.asked_s or 0) < IDLE_LINK_S / 4:
            return False
        idlest.link.close("idle the longest")
        return True

    def add(self, session: "Session", serial: Serial | None = None) -> None:
        """The caller's earlier links are closed, so that nothing on them arrives after what it
        sends now. Nothing need be remembered of closed ones: a link that opens late carries no
        request, since its caller has given it up before it could hear our greeting."""
        if serial:
            for other, number in list(self._numbers.get(serial.caller, {}).items()):
                if number < serial.number:
                    other.link.close("its rank has opened a newer link")
            self._callers[session] = serial.caller
            self._numbers.setdefault(serial.caller, {})[session] = serial.number
        self._backlogs[session] = 0
        self._silent[session] = None

    def remove(self, session: "Session") -> None:
        self._backlog_bytes -= self._backlogs.pop(session)
        self._silent.pop(session, None)
        if caller := self._callers.pop(session, None):
            del self._numbers[caller][session]
            if not self._numbers[caller]:
                del self._numbers[caller]

    def note_use(self, session: "Session") -> None:
        """Unlike `charge`, this closes no link, so it is safe in the middle of a request."""
        if session in self._backlogs:
            self._backlogs.move_to_end(session)
            self._measure(session)

    def charge(self, session: "Session") -> None:
        """The session is in use, and its backlog may have grown."""
        self.note_use(session)
        if self._backlog_bytes > MAX_BACKLOG_BYTES and not session.link.closed:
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
