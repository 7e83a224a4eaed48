"""What becomes of the blocks that a node has not got, in a store with a map. See `routes.py`.

They go on to their routes' next nodes. They begin again if the route may have been wrong:

- The node or the rank has a later map than the route's. The rank first fetches the node's.
- A node with an earlier map has turned a write away. It may yet learn a map in which it owns the
  block, and would then take the other ranks' slices. So the write waits for it, within limits.
- A read has met a node with an earlier map, which may have moved the block backwards along the
  route. It is repeated once.
"""

from collections.abc import Callable
from itertools import compress
from math import inf

from msgspec.structs import replace

from kvpact import codes
from kvpact.backends.base import CLAIM, GET, LOOKUP, OFFER, PUT, Backend, Batch, Trip, pick
from kvpact.executor.transfer.routes import nodes_at
from kvpact.timing import MAP_LAG_S
from kvpact.wire.links import EventLoop

NO_NODE = ""  # of a batch that only keeps its task open

GoTo = Callable[[Batch, dict[str, list[int]], int, Trip], None]
"""Takes up a batch's work at other nodes: the positions on each, and their index in the routes."""


def _flags(*some: int) -> bytes:
    return bytes(code in some for code in range(256))


# The codes with which a block goes on. Slices that were lost may have arrived, so those do not.
_GO_ON = {
    CLAIM: _flags(codes.MOVED, codes.NODE_UNHEALTHY),
    OFFER: _flags(codes.MOVED),
    PUT: _flags(codes.MOVED),
    GET: _flags(codes.MOVED, codes.NODE_UNHEALTHY, codes.ABSENT),
    LOOKUP: _flags(codes.MOVED, codes.NODE_UNHEALTHY, codes.ABSENT),
}


class Detours:
    def __init__(
        self, backend: Backend, loop: EventLoop, go_to: GoTo, end: Callable[[Batch], None]
    ) -> None:
        """`end` is given each batch that this has added to a task."""
        self._backend, self._loop, self._go_to, self._end = backend, loop, go_to, end
        self._waiting: list[Batch] = []  # for the next tick, or for their `map_version`

    @property
    def idle(self) -> bool:
        return not self._waiting

    def follow(self, batch: Batch) -> None:
        """Before the batch ends. Afterwards none of its blocks has the code MOVED."""
        task, trip, maps = batch.task, batch.trip, self._backend.maps
        if not (trip and maps):
            return
        found = bytes(pick(task.codes, batch.positions))
        same_maps = trip.map_version == maps.version >= batch.map_version
        if same_maps and not (maps.is_moving or codes.MOVED in found):
            return
        if not (left := list(compress(batch.positions, found.translate(_GO_ON[batch.step])))):
            return
        task.fail(left, task.stopped or codes.NODE_UNHEALTHY)
        if task.stopped:
            return
        is_late = batch.map_version > maps.version and maps.awaits(batch.map_version, batch.node)
        if is_late or trip.map_version != maps.version:
            return self._wait(batch, left, trip.repeated_s)
        now, lags = self._loop.now, batch.map_version < maps.version
        if codes.NODE_UNHEALTHY in found:
            trip = replace(trip, is_blind=True)
        elif lags and task.offload and now < trip.repeated_s + MAP_LAG_S:
            return self._wait(batch, left, min(trip.repeated_s, now))
        elif lags:
            trip = replace(trip, met_earlier_map=True)
        later = nodes_at(self._backend, task, left, batch.hop + 1)
        self._go_to(batch, later, batch.hop + 1, trip)
        if not task.offload and (missing := sorted(set(left).difference(*later.values()))):
            if trip.met_earlier_map and batch.hop and trip.repeated_s == inf:
                self._wait(batch, missing, now)
            elif not trip.is_blind:
                task.fail(missing, codes.ABSENT)

    def tick(self) -> None:
        waiting, self._waiting, maps = self._waiting, [], self._backend.maps
        for batch in waiting:
            assert maps and batch.trip
            if batch not in batch.task.batches:  # its task has been stopped
                continue
            if batch.map_version > maps.version and maps.awaits(batch.map_version):
                self._waiting.append(batch)
            else:
                first = nodes_at(self._backend, batch.task, batch.positions, 0)
                self._go_to(batch, first, 0, Trip(maps.version, batch.trip.repeated_s))
                self._end(batch)

    def _wait(self, batch: Batch, positions: list[int], repeated_s: float) -> None:
        waiting = Batch(batch.task, NO_NODE, batch.step, positions, trip=Trip(0, repeated_s))
        waiting.map_version, batch.task.batches[waiting] = batch.map_version, None
        self._waiting.append(waiting)
