"""Which servers have answered at a neighbour's address. Pure: no I/O and no clock.

In a fixed list nobody decides who may serve an address. If it leads to server A, then B, then A
again, A holds writes that were replaced at B. Executors therefore report each server that they
reach to the address's neighbours, and learn from them whether another one was there before.
"""

from collections import OrderedDict

MAX_ADDRESSES = 256  # a node is the neighbour of a few addresses in each list that names it


class SightingLog:
    def __init__(self) -> None:
        # For each address, when its last two servers were last seen. Two are enough, since a
        # server only needs to hear of the latest other one.
        self._seen_s: OrderedDict[str, dict[bytes, float]] = OrderedDict()

    def note(self, address: str, server: bytes, seen_s: float) -> bool:
        """True if another server was the latest there until now."""
        seen = self._seen_s.pop(address, {})
        latest = next(iter(seen), server)
        seen[server] = max(seen.get(server, seen_s), seen_s)
        seen = self._seen_s[address] = dict(sorted(seen.items(), key=lambda item: -item[1])[:2])
        if len(self._seen_s) > MAX_ADDRESSES:
            self._seen_s.popitem(last=False)
        return next(iter(seen)) != latest

    def servers(self, address: str) -> list[tuple[bytes, float]]:
        return list(self._seen_s.get(address, {}).items())
