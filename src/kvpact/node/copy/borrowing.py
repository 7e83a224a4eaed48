"""Makes the parts of a quota add up for a tenant that mixes one and two copies. Pure.

Either sort of block alone is spread by shares that add up to 1. But a node with few second copies
may fill up with single blocks, while one with many fills up with pairs. So the first says how much
it has *borrowed* beyond its part for pairs, and the nodes of the second sort *lend* that between
them. What a node does not hear of is not lent, so silence evicts nothing.
"""

from collections import Counter
from collections.abc import Mapping
from math import ceil


class Borrowing:
    def __init__(self) -> None:
        self.lent_bytes: dict[bytes, int] = {}  # by this node, by tenant. It is replaced whole
        self._share = 0.0  # of all that is borrowed, that this node lends
        self._told: dict[str, tuple[float, Mapping[bytes, int]]] = {}  # by address, with when
        self._total_bytes = Counter[bytes]()

    def follow(self, own: str, owned: Counter[str], kept: Counter[str]) -> None:
        """How many keys each node owns, and keeps a copy of. What was told went by other parts."""
        keys, copies = owned.total(), kept.total()
        more = {node: max(count * keys - owned[node] * copies, 0) for node, count in kept.items()}
        self._share = more.get(own, 0) / max(sum(more.values()), 1)
        self.lent_bytes, self._told, self._total_bytes = {}, {}, Counter()

    def hear(self, address: str, borrowed_bytes: Mapping[bytes, int], now: float) -> None:
        _, earlier = self._told.pop(address, (now, {}))
        if not self._share:
            return
        if borrowed_bytes:
            self._told[address] = now, borrowed_bytes
        if borrowed_bytes != earlier:
            self._total_bytes.subtract(earlier)
            self._total_bytes += Counter(borrowed_bytes)
            self.lent_bytes = {t: ceil(size * self._share) for t, size in self._total_bytes.items()}

    def forget_before(self, time_s: float) -> None:
        for address in [address for address, (at_s, _) in self._told.items() if at_s < time_s]:
            self.hear(address, {}, time_s)
