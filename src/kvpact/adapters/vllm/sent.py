"""Which blocks this replica has just offloaded, so that requests with one prompt send it once.

A request offloads what its match has not found. But that match cannot have seen an offload which
had not ended when it began, such as that of the request beside it.
"""

import math
import time
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from kvpact.adapters.terms import EngineTerms

MAX_ENDED_BLOCKS = 1 << 15  # that are remembered. A block that is forgotten is only sent again


@dataclass(eq=False, slots=True)
class Sending:
    """One offload."""

    terms: EngineTerms
    keys: list[bytes] = field(default_factory=list)
    ended_at: float = math.inf


class SentBlocks:
    def __init__(self) -> None:
        self._by_key: dict[bytes, Sending] = {}
        self._ended: deque[Sending] = deque()
        self._ended_blocks = 0

    def add(self, sending: Sending, keys: Sequence[bytes]) -> None:
        sending.keys += keys
        self._by_key.update(dict.fromkeys(keys, sending))

    def end(self, sending: Sending, *, is_whole: bool) -> None:
        """Unless all of its blocks are stored, it stands in for no later offload."""
        sending.ended_at = time.monotonic() if is_whole else -math.inf
        self._ended.append(sending)
        self._ended_blocks += len(sending.keys)
        while self._ended_blocks > MAX_ENDED_BLOCKS:
            oldest = self._ended.popleft()
            self._ended_blocks -= len(oldest.keys)
            for key in oldest.keys:
                if self._by_key.get(key) is oldest:
                    del self._by_key[key]

    def any_open(self, keys: Iterable[bytes]) -> bool:
        return any(each and each.ended_at == math.inf for each in map(self._by_key.get, keys))

    def count_leading(self, keys: Iterable[bytes], terms: EngineTerms, since: float) -> int:
        """How many of these are on their way with the same terms, or have arrived after `since`."""
        count = 0
        for sending in map(self._by_key.get, keys):
            if sending is None or sending.ended_at < since or sending.terms != terms:
                break
            count += 1
        return count
