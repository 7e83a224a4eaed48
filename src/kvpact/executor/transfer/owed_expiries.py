"""Takes an offload's expiry to the nodes that its match did not hear. Pure: no I/O and no clock.

A debt in the log (`protocol/debts.py`) needs room, and a node of release 0.10 pays none. So the
match's executor also keeps the blocks' ids, and sends them ahead of its first work there.
The node then puts that time into the log for the writes that it has, which reaches their copies.

Only writes that began before the offload had ended are shortened, so no late message ends a block
that has been stored anew. journal/unseen-writes.md has what this cannot cover.
"""

import logging
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import islice

from msgspec import Struct

from kvpact.backends.base import NodeClient, Shortener
from kvpact.backends.task import Task
from kvpact.keys.chains import Piece
from kvpact.keys.identity import split_ids
from kvpact.protocol import codes
from kvpact.protocol.messages import MAX_BATCH_BLOCKS

MOST_PLACES = 1 << 14  # of recent matches, for which it knows the homes that were not heard
MOST_OWED_BYTES = 32 << 20  # for all nodes together
DEBT_BYTES = 200  # that one takes beside its ids
MOST_OPEN = 64  # requests to one node
MOST_TRIES = 10_000  # of one, a tick apart, while the node waits for its drives

log = logging.getLogger(__name__)


class _Debt(Struct, gc=False):
    blocks: bytes
    expire_s: float
    since_s: float  # on the executor's steady clock
    tries: int = 0


class OwedExpiries:
    def __init__(self, clock: Callable[[], float]) -> None:
        self.by_node: dict[str, deque[_Debt]] = {}  # none is empty
        self._clock = clock
        self._unheard = OrderedDict[int, Sequence[int]]()  # places, by the place that was chosen
        self._asked: dict[str, NodeClient] = {}  # by node: the client that has requests open
        self._owed_bytes, self._has_warned = 0, False

    def note_match(self, pieces: Iterable[Piece], unheard: Sequence[int]) -> None:
        for place in dict(pieces):
            self._unheard[place] = unheard
            self._unheard.move_to_end(place)
        while len(self._unheard) > MOST_PLACES:
            self._unheard.popitem(last=False)

    def note_offload(
        self, task: Task, verdict: bytes, expire_s: float, route: Callable[[int], Sequence[str]]
    ) -> None:
        for place, start, stop in task.stretches:
            if not (unheard := self._unheard.get(place)):
                continue
            ended = enumerate(verdict[start:stop], start)
            stored = [at for at, code in ended if code in (codes.STORED, codes.HIT)]
            for first in range(0, len(stored), MAX_BATCH_BLOCKS):
                ids = split_ids(task.ids_at(stored[first : first + MAX_BATCH_BLOCKS]))
                for other in unheard:
                    blocks = b"".join([other.to_bytes(4, "little") + own[4:] for own in ids])
                    for node in route(other):
                        self._owe(node, _Debt(blocks, expire_s, self._clock()))

    def catch_up(self, node: str, client: NodeClient, ask_again: Callable[[str], None]) -> bool:
        """For a link that has just opened. True if its first work must wait, since that would
        overtake more than one `send` takes."""
        later = islice(self.by_node.get(node, ()), MOST_OPEN, None)
        if not all(debt.tries for debt in later):
            self.send(node, client, ask_again)
        return self._asked.get(node) is client

    def send(
        self, node: str, client: NodeClient, then: Callable[[str], None] = lambda _: None
    ) -> bool:
        """The next few of what the node is owed. False if it sends none."""
        if node not in self.by_node or self._asked.get(node) is client:
            return False
        if not (isinstance(client, Shortener) and client.shortens):
            self.forget(node)
            return False
        self._asked[node], debts = client, list(islice(self.by_node[node], MOST_OPEN))
        for debt in debts:
            answered = partial(self._answered, node, then if debt is debts[-1] else None)
            client.shorten(debt.blocks, debt.expire_s, debt.since_s, answered)
        return True

    def forget(self, node: str) -> None:
        """No answer may come from it any more."""
        self._asked.pop(node, None)
        self._owed_bytes -= sum([DEBT_BYTES + len(d.blocks) for d in self.by_node.pop(node, ())])

    def _owe(self, node: str, debt: _Debt) -> None:
        self._has_warned &= bool(self.by_node)
        if self._owed_bytes < MOST_OWED_BYTES:
            self._owed_bytes += DEBT_BYTES + len(debt.blocks)
            self.by_node.setdefault(node, deque()).append(debt)
        elif not self._has_warned:
            self._has_warned = True
            log.warning("store node %s is owed too many expiries, and gets no more of them", node)

    def _answered(self, node: str, then: Callable[[str], None] | None, is_done: bool) -> None:
        """A node answers in the order of the requests. The last of them has a `then`."""
        debt = self.by_node[node].popleft()
        debt.tries += 1
        if is_done or debt.tries == MOST_TRIES:
            self._owed_bytes -= DEBT_BYTES + len(debt.blocks)
        else:
            self.by_node[node].append(debt)
        if not self.by_node[node]:
            del self.by_node[node]
        if then:
            del self._asked[node]
            then(node)
