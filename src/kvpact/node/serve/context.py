"""What all the links of a node share."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import Protocol

from msgspec import msgpack

from kvpact.memory import Region
from kvpact.net.links import Network
from kvpact.node.copy.service import Copying
from kvpact.node.disk.tier import Tier
from kvpact.node.index.index import Index
from kvpact.node.link.turns import Turns
from kvpact.node.quarantine.withholding import Quarantine
from kvpact.node.serve.clients import Client, Clients
from kvpact.node.serve.dates import Dates
from kvpact.node.serve.foreign_bans import ForeignBans
from kvpact.node.serve.lists import Lists
from kvpact.node.serve.member import Member
from kvpact.node.serve.twins import Twins
from kvpact.node.volume.timer import Timer
from kvpact.protocol.messages import Busy
from kvpact.timing import OVERDUE_S

# A job is due this many times its own transfer time after it came. With 8, a reload of 1 ms passes
# one of 100 ms, unless that has waited for 800 ms already. Offloads get less, since a long one
# keeps its slots while it waits.
RELOAD_STRETCH = 8
OFFLOAD_STRETCH = 2

_BUSY = msgpack.encode(Busy())

Attempt = Callable[[bool], bool]
"""Answers a request and returns True, unless a rival's write is in the way and it may wait."""


@dataclass(slots=True, eq=False)
class Waiter:
    """A request that waits for the verdict on a rival's write."""

    client: Client
    attempt: Attempt
    deadline_s: float


class Receiver(Protocol):
    """A link on which a frame of slices is arriving."""

    def report_progress(self) -> None: ...


class Context:
    copying: Copying  # set once the node has its disks

    def __init__(
        self,
        network: Network,
        region: Region,
        index: Index,
        timer: Timer,
        lists: Lists,
        foreign_bans: ForeignBans,
    ) -> None:
        self.loop, self.clock = network.loop, timer.now
        self.region, self.index = region, index
        self.member: Member | None = None
        self.tier: Tier | None = None
        self.clients, self.lists, self.foreign_bans = Clients(), lists, foreign_bans
        self.dates = Dates(timer, network.machine(), index, self.clients)
        self.quarantine = Quarantine(index.published.revoked)
        self.twins = Twins()
        self.inbound = Turns(OFFLOAD_STRETCH)
        self.outbound = Turns(RELOAD_STRETCH, leads=self.inbound)
        self.waiters: list[Waiter] = []
        self.receiving: dict[Receiver, float] = {}  # since when, or when it was last told so
        self.slow_puts: dict[Receiver, float] = {}  # those of them that move, and since when
        self.settled = False  # a verdict or a read came, so a waiter may be free to go
        self.abstained = False  # a rank has, in this turn
        self.unsaved_verdicts: set[bytes] = set()  # their tags; see `volume/detaching.py`
        self.stopping = False  # so it takes no more writes
        self._round_s = self._spoke_s = -1.0  # see `keep_talking`
        self.is_behind = False  # with its requests, and so it turns walks away
        self.is_unfit = False  # as in `Trials`, with the same effect
        self._unread_s = inf  # since when every turn has left some links unread

    @property
    def map_version(self) -> int:
        return self.member.map_version if self.member else 0

    def note_lists(self) -> None:
        """Which are in use now."""
        if not self.member:
            self.lists.note_use(self.clients.stores, self.clock())
            self.copying.replaced = self.lists.replaced

    @property
    def is_reading_indexes(self) -> bool:
        """Since its start. A search by name may then miss a block."""
        return self.index.published.is_reading or bool(self.tier and self.tier.is_starting)

    def offload_wait_s(self, tenant: bytes) -> float:
        """Small puts need no turn, so `inbound` does not see them. But on a link that has slowed
        down they may be the only queue, so the time that they are taking counts too."""
        wait_s, slow_puts = self.inbound.wait_for_s(tenant), self.slow_puts
        return max(wait_s, self.loop.now - min(slow_puts.values())) if slow_puts else wait_s

    def has_read(self, everything: bool) -> None:
        """Call it after each batch of input. Requests on links that a turn has not got to wait in
        the kernel, unseen, and their callers would soon take the node for silent."""
        self._unread_s = inf if everything else min(self._unread_s, self.loop.now)
        self.is_behind = not everything and self.loop.now - self._unread_s > OVERDUE_S

    def keep_talking(self) -> None:
        """Call it between requests. The loop reads all links before it answers on any, which takes
        seconds if the node has far too much work or too little of a core."""
        if self.loop.now != self._round_s:
            self._round_s, self._spoke_s = self.loop.now, self.clock()
        elif self.clock() - self._spoke_s > OVERDUE_S:
            for client in [client for client in self.clients if client.use]:
                client.link.send(_BUSY)
                client.link.flush()
            self._spoke_s = self.clock()
