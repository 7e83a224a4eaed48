"""Which clients' links a node keeps open: the latest of each rank, within bounds on descriptors
and buffered answers."""

import logging
from abc import ABC, abstractmethod
from collections import Counter, OrderedDict
from collections.abc import Iterator
from math import inf

from kvpact.linux import descriptor_limit
from kvpact.net.links import Link
from kvpact.node.serve.identities import Use
from kvpact.protocol.messages import Serial
from kvpact.protocol.version import LEVEL, OLDEST_LEVEL
from kvpact.timing import IDLE_LINK_S

MAX_CLIENTS = 1 << 16
OWN_DESCRIPTORS = 32  # and a quarter of all are for callers that have yet to prove the secret
MAX_BACKLOG_BYTES = 256 << 20
CHECKS_A_TICK = 128  # which take about half a millisecond

log = logging.getLogger(__name__)


class Client(ABC):
    def __init__(self, link: Link, store_id: bytes) -> None:
        self.link = link
        self.store_id = store_id  # empty if it has named none
        self.level = OLDEST_LEVEL  # the highest that it is known to speak
        self.use: Use | None = None  # once it has named an identity
        self.asked_s: float | None = None  # when it last sent a request
        self.waiting = 0  # its requests that wait for a verdict
        self.told_clocks_s = -inf  # when it was last sent a `ClockNews` unasked
        self.wrong_since_s = inf  # all its requests since have misjudged the node's timer

    @abstractmethod
    def backlog_bytes(self) -> int:
        """About how much memory its unfinished requests hold, apart from the arena."""

    @abstractmethod
    def check_progress(self, now: float) -> None:
        """A client that stops half-way must not keep space, or a place in a queue, for ever."""


class Clients:
    def __init__(self) -> None:
        self._limit = min(MAX_CLIENTS, descriptor_limit() * 3 // 4 - OWN_DESCRIPTORS)
        self._backlogs: OrderedDict[Client, int] = OrderedDict()  # the longest idle first
        self._backlog_bytes = 0  # their sum, which may count answers that have left since
        self._silent: OrderedDict[Client, None] = OrderedDict()  # those that may not have asked
        self._crowded = False
        self._unchecked: list[Client] = []
        self._callers: dict[Client, bytes] = {}
        self._numbers: dict[bytes, dict[Client, int]] = {}  # of each caller's links
        self._stores = Counter[bytes]()  # the links of executors
        self.older_count = 0  # links of executors of an earlier release

    def __len__(self) -> int:
        return len(self._backlogs)

    def __iter__(self) -> Iterator[Client]:
        return iter(self._backlogs)

    def ranks_of(self, store_id: bytes) -> list[Client]:
        return [client for client in self._callers if client.store_id == store_id]

    @property
    def stores(self) -> list[bytes]:
        """That the executors name which are connected."""
        return list(self._stores)

    def make_room(self, now: float) -> bool:
        """For a newcomer. Only a client that does not use its link gives way to one."""
        if len(self._backlogs) < self._limit:
            return True
        if not self._crowded:
            self._crowded = True
            log.warning("%d links are open, and no more fit; raise `ulimit -n`", self._limit)
        while self._silent:
            client, _ = self._silent.popitem(last=False)
            if client.asked_s is None:
                client.link.close("has asked for nothing")
                return True
        idlest = next(iter(self._backlogs), None)
        # An executor closes a link that has carried no work sooner than this.
        if idlest is None or now - (idlest.asked_s or 0) < IDLE_LINK_S / 4:
            return False
        idlest.link.close("idle the longest")
        return True

    def add(self, client: Client, serial: Serial | None = None) -> None:
        """The caller's earlier links are closed, so that nothing on them arrives after what it
        sends now. Nothing need be remembered of closed ones: a link that opens late carries no
        request, since its caller has given it up before it could hear our greeting."""
        if serial:
            for other, number in list(self._numbers.get(serial.caller, {}).items()):
                if number < serial.number:
                    other.link.close("its rank has opened a newer link")
            self._callers[client] = serial.caller
            self._stores[client.store_id] += 1
            self.older_count += client.level < LEVEL
            self._numbers.setdefault(serial.caller, {})[client] = serial.number
        self._backlogs[client] = 0
        self._silent[client] = None

    def remove(self, client: Client) -> None:
        self._backlog_bytes -= self._backlogs.pop(client)
        self._silent.pop(client, None)
        if caller := self._callers.pop(client, None):
            self._stores -= Counter([client.store_id])
            self.older_count -= client.level < LEVEL
            del self._numbers[caller][client]
            if not self._numbers[caller]:
                del self._numbers[caller]

    def begin_checks(self) -> None:
        """Of every client's progress, unless the last round is still going on."""
        # An OrderedDict's own iterator would look up each key.
        self._unchecked = self._unchecked or list(dict.keys(self._backlogs))

    def check_some(self, now: float) -> None:
        some, self._unchecked[:CHECKS_A_TICK] = self._unchecked[:CHECKS_A_TICK], []
        for client in some:
            if not client.link.closed:
                client.check_progress(now)

    def note_use(self, client: Client) -> None:
        """Unlike `charge`, this closes no link, so it is safe in the middle of a request."""
        if client in self._backlogs:
            self._backlogs.move_to_end(client)
            self._measure(client)

    def charge(self, client: Client) -> None:
        """The client is in use, and its backlog may have grown."""
        self.note_use(client)
        if self._backlog_bytes > MAX_BACKLOG_BYTES and not client.link.closed:
            self._shed()

    def _measure(self, client: Client) -> None:
        backlog = client.backlog_bytes()
        self._backlog_bytes += backlog - self._backlogs[client]
        self._backlogs[client] = backlog

    def _shed(self) -> None:
        for client in [client for client, backlog in self._backlogs.items() if backlog]:
            client.link.flush()
            if not client.link.closed:
                self._measure(client)
        for client in sorted(self._backlogs, key=self._backlogs.__getitem__, reverse=True):
            if self._backlog_bytes <= MAX_BACKLOG_BYTES * 3 // 4:
                return
            client.link.close("does not read its answers")
