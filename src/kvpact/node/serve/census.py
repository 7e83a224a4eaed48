"""Sees to it that the log has the lives of a node's writes, as `protocol/lives.py` describes.

An executor enters a life before it stores a block. This is for the blocks from before the store's
first `expire_s`, and for those of executors of earlier releases.
"""

from collections.abc import Iterator, Sequence
from itertools import chain, islice
from math import inf

from kvpact.node.disk.layout import Entry
from kvpact.node.memory.segment import Origin
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.node.serve.withholding import Withholding
from kvpact.protocol.expiries import SKEW_S
from kvpact.protocol.terms import NO_TERMS, Terms
from kvpact.timing import TICK_S, WIPE_PAUSE_S

TURN_STEPS = 8
# Beyond those, a request that needs the census takes so many. A small node then ends it at once.
REQUEST_STEPS, REQUEST_WRITES = 2048, 4096


class Census:
    def __init__(self, node: Context, logs: Logs, withholding: Withholding) -> None:
        self._node, self._logs, self._withholding = node, logs, withholding
        self._lives = node.index.published.revoked.lives
        self._steps: Iterator[int] | None = self._count()  # None once it is over
        self._latest_s: dict[bytes, float] = {}  # expiry, by tenant
        self._told: dict[bytes, list[bytes]] = {}  # entries, by store

    def turn(self) -> float:
        """Returns how long the node may then sleep."""
        if not (self._steps and self._lives.are_kept):
            return inf
        if self._is_blind:
            return TICK_S if self._node.is_reading_indexes else inf
        for _ in islice(self._steps, TURN_STEPS):
            pass
        return WIPE_PAUSE_S

    def note(self, store_id: bytes, terms: Terms | None) -> None:
        """An offload with these terms has come."""
        if self._lives.are_kept and store_id:
            terms = terms or NO_TERMS
            if entries := self._lives.entries_for(terms.tenant, terms.expire_s):
                self._logs.add(store_id, entries)
            self._tell(store_id)

    def hurry(self, store_id: bytes) -> list[bytes] | None:
        """The entries that it has added to the store's log. None if the census is not over."""
        if self._lives.are_complete:
            return []
        if self._steps and not self._is_blind:
            writes = 0
            for more in islice(self._steps, REQUEST_STEPS):
                if (writes := writes + more) > REQUEST_WRITES:
                    break
        if self._steps:
            return None
        self._tell(store_id)
        return self._told[store_id]

    @property
    def _is_blind(self) -> bool:
        tier = self._node.tier
        return self._node.is_reading_indexes or bool(
            tier and (self._withholding.has_doubts or not tier.is_indexed)
        )

    def _tell(self, store_id: bytes) -> None:
        if self._steps or store_id in self._told:
            return
        # A restart may have set the clock back a little, which lengthens no life.
        lives, from_s = self._lives, self._node.index.clock_s + SKEW_S * self._lives.are_complete
        left = [(tenant, at_s - from_s) for tenant, at_s in self._latest_s.items() if at_s > from_s]
        self._told[store_id] = [entry for each in left for entry in lives.entries_for(*each)]
        self._logs.add(store_id, self._told[store_id])

    def _note_all(self, writes: Sequence[Origin | Entry]) -> int:
        latest_s = self._latest_s
        for write in writes:
            latest_s[write.tenant] = max(write.expires_s, latest_s.get(write.tenant, 0.0))
        return len(writes)

    def _count(self) -> Iterator[int]:
        """Each step says how many writes it has looked at."""
        index, tier = self._node.index, self._node.tier
        in_memory = chain(index.scan_doubts(), index.published.scan())
        yield self._note_all(index.staged_origins())
        for segments in in_memory:
            yield self._note_all([segment.origin for segment in segments])
        yield from map(self._note_all, tier.scan() if tier else ())
        self._steps = None
        for store_id in sorted(
            {client.store_id for client in self._node.clients if client.use} - {b""}
        ):
            self._tell(store_id)
