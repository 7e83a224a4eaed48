"""Which new requests are turned away under overload.

A chat whose last turn was refused has nothing to reload, so whole conversations are turned away and
the others are served whole. A conversation is known by an early block that few other requests have:
it lies past any shared prompt, and is the same at every turn. All ranks see the same requests, and
so choose alike. Where they do not, it costs that one request.
"""

from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Sequence

from xxhash import xxh3_64_intdigest

from kvpact.ipc.channel import SHARES
from kvpact.sizes import MAX_KEYS

RECENT_CHAINS = 256
SHARED_BY = 16  # of those. Turning such a block away would shed too much of the load at once
# The positions that are looked at. Each is a quarter further on, so a long chain costs few more.
POSITIONS = sorted({int(1.25**step) - 1 for step in range(64) if 1.25**step <= MAX_KEYS})


def lot(name: bytes) -> int:
    """A number below SHARES. Requests with the lowest are turned away first."""
    return xxh3_64_intdigest(name) % SHARES


class Conversations:
    def __init__(self) -> None:
        self._recent: deque[list[bytes]] = deque()
        self._counts: Counter[bytes] = Counter()

    def identify(self, hashes: Sequence[bytes]) -> bytes | None:
        """Note a chain, and return the block that its conversation is known by, if it has one."""
        counts = self._counts
        blocks = [hashes[at] for at in POSITIONS[: bisect_left(POSITIONS, len(hashes))]]
        self._recent.append(blocks)
        counts.update(blocks)
        if len(self._recent) > RECENT_CHAINS:
            for block in self._recent.popleft():
                counts[block] -= 1
                if not counts[block]:
                    counts.pop(block)
        return next((block for block in blocks if counts[block] < SHARED_BY), None)
