"""Which servers have answered this rank, and when.

If an address leads to server A, then B, then A again, A has missed B's writes and cannot know it.
Only those who talked to B do. So whenever an executor connects, it tells the server when another
last answered in its place, and `era.lua` drops what is older. The record is kept in memory that
outlives the executor's process.
"""

import zlib
from contextlib import suppress

from msgspec import Struct, msgpack

from kvpact.backends.valkey.keys import HASH_SLOTS
from kvpact.backends.valkey.topology import Topology

MAX_VISITS = 400  # the oldest are forgotten; this many fit the notes with room to spare
NEVER = float("-inf")


class Visit(Struct, array_like=True):
    member: str  # the server's name in its cluster, or "" if it stands alone
    slots: bytes  # a bit for each hash slot that it served
    answered_s: float  # on the machine's monotonic clock
    cluster: str  # named after the first of its members that this rank visited


class Visits:
    def __init__(self, notes: memoryview) -> None:
        # Two copies, written one after the other, so that a crash leaves one of them whole.
        self._copies = notes[: len(notes) // 2], notes[len(notes) // 2 :]
        self._by_process: dict[str, Visit] = {}
        for copy in reversed(self._copies):
            with suppress(zlib.error):
                self._by_process = msgpack.decode(zlib.decompress(copy), type=dict[str, Visit])

    def replaced_s(self, process: str, topology: Topology) -> float | None:
        """When another last answered in this process's place, if that was since its own answer.

        Hash slots that moved within its cluster do not count: the server knows of those itself.
        """
        own = self._by_process.get(process)
        since_s, slots = own.answered_s if own else NEVER, topology.slots[topology.myself]
        cluster = self._cluster_of(topology)
        others = [
            visit.answered_s
            for visit in self._by_process.values()
            if visit.answered_s > since_s
            and (visit.member == topology.myself or not _is_of(visit, topology, cluster))
            and int.from_bytes(visit.slots) & slots
        ]
        return max(others, default=None)

    def begin(self, process: str, topology: Topology, now_s: float) -> Visit:
        """The process has been told what `replaced_s` said. Keep `answered_s` up to date."""
        visit = Visit(topology.myself, b"", now_s, self._cluster_of(topology))
        self._by_process.pop(process, None)
        self._by_process[process] = visit
        self.follow(topology)
        return visit

    def _cluster_of(self, topology: Topology) -> str:
        known = (v.cluster for v in self._by_process.values() if v.member in topology.slots)
        return next(known, topology.myself)

    def follow(self, topology: Topology) -> None:
        """Note which hash slots each server of this topology has now."""
        for visit in self._by_process.values():
            if visit.member in topology.slots:
                visit.slots = topology.slots[visit.member].to_bytes(HASH_SLOTS // 8)
        self.save()

    def save(self) -> None:
        latest = sorted(self._by_process.items(), key=lambda item: -item[1].answered_s)
        self._by_process = dict(latest[:MAX_VISITS])
        data = zlib.compress(msgpack.encode(self._by_process), level=1)
        if len(data) > len(self._copies[0]):  # very scattered slots: count them all as served
            every_slot = b"\xff" * (HASH_SLOTS // 8)
            coarse = {
                process: Visit(visit.member, every_slot, visit.answered_s, visit.cluster)
                for process, visit in self._by_process.items()
            }
            data = zlib.compress(msgpack.encode(coarse))
        for copy in self._copies:
            copy[: len(data)] = data


def _is_of(visit: Visit, topology: Topology, cluster: str) -> bool:
    """Whether its server is a member, or was one until it was removed."""
    return visit.member in topology.slots or visit.cluster == cluster
