"""Keeps the debts that the log has no room for. Pure: no I/O and no clock.

The log then gets a blanket for an *alias* of the absent node, which only one *bill* of this
executor has. The node withholds what that blanket covers. Once it has been given the whole bill, it
knows which blocks were meant, and serves the others again. So a lost bill costs blocks, and never
lets one outlast its time.
"""

import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from operator import attrgetter

from kvpact.backends.base import NodeClient, Shortener
from kvpact.executor.transfer.nodes import Nodes
from kvpact.keys.identity import digest
from kvpact.protocol.debts import NAME_BYTES, alias_of, name_of_node
from kvpact.protocol.rounds import MOST_ITEMS, Item, Itemize
from kvpact.timing import SWEEP_S

MOST_BILLED_BYTES = 64 << 20  # for all nodes together
PAGE_NAMES = 2048  # in one request

log = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class Bill:
    node: str  # its name
    alias: bytes
    items: list[Item] = field(default_factory=list)
    size_bytes: int = 0
    rounds: int = 0  # that may yet add to it
    added_s: float = 0.0
    is_lost: bool = False
    client: NodeClient | None = None  # that it is being sent on


class Bills:
    def __init__(self, nodes: Nodes, now: Callable[[], float], seed: bytes) -> None:
        """No other executor has that `seed`."""
        self._nodes, self._now = nodes, now
        self._tokens = (digest(seed, number) for number in count())
        self._open: dict[str, Bill] = {}  # by node
        self._owed: dict[Bill, None] = {}  # those that have had items
        self._size_bytes = 0

    @property
    def idle(self) -> bool:
        return not self._size_bytes

    def take(self, nodes: Iterable[str]) -> list[Bill]:
        """For a round, which must `release` them. A node whose bill is lost gets none."""
        bills = []
        for node in nodes:
            if node not in self._open:
                self._open[node] = Bill(node, alias_of(name_of_node(node), next(self._tokens)))
            if not (bill := self._open[node]).is_lost:
                bill.rounds += 1
                bills.append(bill)
        return bills

    def release(self, bills: Iterable[Bill]) -> None:
        for bill in bills:
            bill.rounds -= 1

    def add(self, bill: Bill, item: Item) -> None:
        if not bill.is_lost:
            bill.items.append(item)
            bill.size_bytes += item.cost_bytes
            self._size_bytes += item.cost_bytes
            self._owed[bill], bill.added_s = None, self._now()
        if self._size_bytes > MOST_BILLED_BYTES:
            lost = max(self._owed, key=attrgetter("size_bytes"))
            log.warning("store node %s is owed too many expiries; see docs/retention.md", lost.node)
            self._empty(lost)
            lost.is_lost = True

    def tick(self) -> None:
        for bill in list(self._owed):
            is_quiet = not bill.rounds and self._now() >= bill.added_s + SWEEP_S
            if is_quiet and (address := self._reach(bill.node)):
                if self._open.get(bill.node) is bill:
                    del self._open[bill.node]
                if bill.is_lost:
                    del self._owed[bill]
                elif bill.client is not (client := self._nodes.in_use[address].client):
                    bill.client = client
                    self._send(bill, address, 0)

    def _reach(self, name: str) -> str | None:
        """The node's address, once it has a link."""
        nodes, maps = self._nodes, self._nodes.backend.maps
        if not nodes.is_up(address := maps.address_of(name) if maps else name):
            return None
        nodes.dial_ahead([address])
        return address if nodes.in_use[address].linked else None

    def _send(self, bill: Bill, address: str, start: int) -> None:
        stop, names = start, 0
        while stop < min(len(bill.items), start + MOST_ITEMS) and names < PAGE_NAMES:
            stop, names = stop + 1, names + len(bill.items[stop].names) // NAME_BYTES
        request = Itemize(0, bill.alias, bill.items[start:stop], not start, stop == len(bill.items))
        assert isinstance(bill.client, Shortener)
        bill.client.itemize(request, partial(self._answered, bill, address, stop))
        self._nodes.written_to(address)

    def _answered(self, bill: Bill, address: str, stop: int, is_taken: bool) -> None:
        if bill.is_lost or not is_taken:
            bill.client = None
        elif stop < len(bill.items):
            self._send(bill, address, stop)
        else:
            self._empty(bill)
            del self._owed[bill]

    def _empty(self, bill: Bill) -> None:
        self._size_bytes -= bill.size_bytes
        bill.items, bill.size_bytes = [], 0
