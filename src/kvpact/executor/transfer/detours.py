"""What becomes of the blocks that a node has not got, in a store with a map. See `routes.py`.

They go on to their routes' next nodes. They begin again if the route may have been wrong:

- The rank has a later map, which changes the route. If the route has ended and some node on it
  had a later map, the rank first fetches that.
- A write was taken by a node with a later map, which changes the route. If the range has gone back
  to that node, the ranks that have the later map ask another one first.
- A write was turned away by a node that *lags*: its map is from before the place last changed
  owner. That node may yet learn a map in which it owns the block, and would then take the other
  ranks' slices. So the write waits for it, within limits.
- A read has met a node that lags, and may have moved the block backwards along the route. The read
  is repeated once.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import compress
from math import inf

from kvpact.backends.base import Backend
from kvpact.backends.positions import pick
from kvpact.backends.task import CLAIM, GET, LOOKUP, OFFER, PUT, Batch, Trip
from kvpact.executor.transfer.routes import is_outdated, place_at, routes_of
from kvpact.keys.chains import owner
from kvpact.net.links import EventLoop
from kvpact.protocol import codes
from kvpact.timing import MAP_LAG_S

NO_NODE = ""  # of a batch that only keeps its task open

GoTo = Callable[[Batch, dict[str, list[int]], int, Trip | None], None]
"""Takes up a batch's work at other nodes: the positions on each, and their index in the routes."""


def _flags(*some: int) -> bytes:
    return bytes(code in some for code in range(256))


# The codes with which a block goes on. Slices that were lost may have arrived, so those do not,
# unless their node has left the store: no rank's write stays there.
_GO_ON = {
    CLAIM: _flags(codes.MOVED, codes.NODE_UNHEALTHY),
    OFFER: _flags(codes.MOVED),
    PUT: _flags(codes.MOVED),
    GET: _flags(codes.MOVED, codes.NODE_UNHEALTHY, codes.ABSENT),
    LOOKUP: _flags(codes.MOVED, codes.NODE_UNHEALTHY, codes.ABSENT),
}


class Detours:
    def __init__(
        self,
        backend: Backend,
        loop: EventLoop,
        go_to: GoTo,
        end: Callable[[Batch], None],
        resume: Callable[[Batch], None],
    ) -> None:
        """`end` is given each batch that this has added to a task."""
        self._backend, self._loop, self._go_to, self._end = backend, loop, go_to, end
        self._resume = resume
        self._claims: list[Batch] = []
        self._waiting: list[Batch] = []  # for a later map, or with `hop` 0 for the next tick

    @property
    def idle(self) -> bool:
        return not (self._waiting or self._claims)

    def holds_up(self, claim: Batch) -> bool:
        """Whether an answered claim must wait for its node's map. It is then given to `resume`."""
        maps = self._backend.maps
        if is_early := maps is not None and maps.awaits(claim.map_version, claim.node):
            self._claims.append(claim)
        return is_early

    def follow(self, batch: Batch) -> None:
        """Before the batch ends. Afterwards none of its blocks has the code MOVED."""
        task, trip, maps = batch.task, batch.trip, self._backend.maps
        if not (trip and maps):
            return
        # Not an offer: its slices are staged, and the node would refuse them a second time.
        if batch.step == CLAIM and trip.map_version < batch.map_version:
            self._review_claim(batch, trip)
        found = bytes(pick(task.codes, batch.positions))
        same_maps = trip.map_version == maps.version >= batch.map_version
        if same_maps and not (maps.is_moving or codes.MOVED in found):
            return
        is_member = batch.node in self._backend.nodes
        go_on = _GO_ON[CLAIM if task.offload and not is_member else batch.step]
        if not (left := list(compress(batch.positions, found.translate(go_on)))):
            return
        task.fail(left, task.stopped or codes.NODE_UNHEALTHY)
        if task.stopped:
            return
        places = {place_at(task, position) for position in left}
        routes = {place: trip.routes.get(place) or (batch.node,) for place in places}
        is_lost, now = codes.NODE_UNHEALTHY in found, self._loop.now
        lags = not is_lost and any(batch.map_version < owner(maps.since, p) for p in places)
        if lags and task.offload and now < trip.repeated_s + MAP_LAG_S:
            return self._begin_again(batch, left, min(trip.repeated_s, now))
        trip = Trip(
            trip.map_version,
            routes,
            trip.repeated_s,
            max(trip.latest_version, batch.map_version),
            trip.met_earlier_map or lags,
            trip.is_blind or (is_lost and is_member),
        )
        self._go_on(batch, left, batch.hop + 1, trip)

    def _review_claim(self, batch: Batch, trip: Trip) -> None:
        task = batch.task
        for position in batch.positions:
            if task.codes[position] == codes.STAGED:
                nodes = trip.routes.get(place := place_at(task, position)) or (batch.node,)
                if is_outdated(self._backend, place, nodes, trip.map_version):
                    task.codes[position] = codes.MOVED

    def tick(self) -> None:
        claims, self._claims = self._claims, []
        for claim in claims:
            if claim in claim.task.batches and not self.holds_up(claim):
                self._resume(claim)
        waiting, self._waiting, maps = self._waiting, [], self._backend.maps
        for batch in waiting:
            task, trip = batch.task, batch.trip
            assert maps and trip
            if batch not in task.batches:  # its task has been stopped
                continue
            if batch.hop and maps.awaits(trip.latest_version):
                self._waiting.append(batch)
                continue
            if not batch.hop:
                routes = routes_of(self._backend, task, batch.positions)
                trip = Trip(maps.version, routes, trip.repeated_s)
            self._go_on(batch, batch.positions, batch.hop, trip)
            self._end(batch)

    def _go_on(self, batch: Batch, positions: Sequence[int], hop: int, trip: Trip) -> None:
        """To the node at that index of each route."""
        task, maps = batch.task, self._backend.maps
        assert maps
        outdated, ended, later = list[int](), list[int](), defaultdict[str, list[int]](list)
        for position in positions:
            nodes = trip.routes[place := place_at(task, position)]
            if is_outdated(self._backend, place, nodes, trip.map_version):
                outdated.append(position)
            else:
                (later[nodes[hop]] if hop < len(nodes) else ended).append(position)
        if outdated:
            self._begin_again(batch, outdated, trip.repeated_s if task.offload else inf)
        self._go_to(batch, later, hop, trip)
        if not ended:
            return
        if maps.awaits(trip.latest_version, batch.node):
            self._wait(Batch(task, NO_NODE, batch.step, ended, hop, trip))
        elif task.offload:
            pass  # no node takes them
        elif trip.met_earlier_map and hop > 1 and trip.repeated_s == inf:
            self._begin_again(batch, ended, self._loop.now)
        elif not trip.is_blind:
            task.fail(ended, codes.ABSENT)

    def _begin_again(self, batch: Batch, positions: list[int], repeated_s: float) -> None:
        self._wait(Batch(batch.task, NO_NODE, batch.step, positions, 0, Trip(0, {}, repeated_s)))

    def _wait(self, batch: Batch) -> None:
        batch.task.batches[batch] = None
        self._waiting.append(batch)
