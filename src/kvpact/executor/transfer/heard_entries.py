"""The entries of the log that one node has announced, and that others may still lack. Pure.

Whoever makes an entry sends it to all nodes, and each node announces it to all executors. If every
executor passed it on at once, it would reach each node as often as there are executors. So an
executor leaves a node time to announce the entry itself. That time is random, and the node's
announcement of the first copy that comes spares all later executors theirs.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from random import Random

from kvpact.protocol.revocations import PAIRS, QUOTA, RACK

PATIENCE_S = 1.0, 3.0  # the least is longer than a sound drive takes to save an entry

# These never decide whether a write is served. Any other kind may, also one of a later release.
_SETTINGS = PAIRS, QUOTA, RACK


@dataclass(slots=True)
class _Lacked:
    bans: dict[bytes, None] = field(default_factory=dict)
    due_s: dict[bytes, float] = field(default_factory=dict)  # of all entries, the earliest first


class HeardEntries:
    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._by_node: dict[str, _Lacked] = {}

    def add(self, nodes: Iterable[str], entries: list[bytes], now: float) -> None:
        due_s = dict.fromkeys(entries, now + self._rng.uniform(*PATIENCE_S))
        bans = dict.fromkeys(entry for entry in entries if entry[0] not in _SETTINGS)
        for node in nodes:
            lacked = self._by_node.setdefault(node, _Lacked())
            lacked.due_s |= due_s
            lacked.bans |= bans

    def remove(self, node: str, entries: Iterable[bytes]) -> None:
        """The node has them."""
        if lacked := self._by_node.get(node):
            for entry in entries:
                lacked.due_s.pop(entry, None)
                lacked.bans.pop(entry, None)
            if not lacked.due_s:
                del self._by_node[node]

    def may_lack_a_ban(self, node: str) -> bool:
        return node in self._by_node and bool(self._by_node[node].bans)

    def overdue(self, now: float) -> list[str]:
        """The nodes that have had their time."""
        return [n for n, lacked in self._by_node.items() if next(iter(lacked.due_s.values())) < now]

    def take(self, node: str) -> list[bytes]:
        """All that the node may lack."""
        return list(self._by_node.pop(node, _Lacked()).due_s)
