"""What becomes of the blocks of an offload that a server turns away, in a store that reshards with
no map. The backend then looks for their new owners, and they go there if it finds any in time.

The servers decide what is theirs, and staged slices move with their place. So all ranks' slices
meet, whichever owner each of them has sent to.
"""

from collections.abc import Callable

from kvpact.backends.base import Backend
from kvpact.backends.task import CLAIM, Batch
from kvpact.executor.transfer.detours import NO_NODE, GoTo
from kvpact.executor.transfer.routes import first_nodes
from kvpact.net.links import EventLoop
from kvpact.protocol import codes
from kvpact.timing import MAP_LAG_S

MOST_HOPS = 2


class Redirects:
    def __init__(
        self, backend: Backend, loop: EventLoop, go_to: GoTo, end: Callable[[Batch], None]
    ) -> None:
        """`end` is given each batch that this has added to a task."""
        self._backend, self._loop, self._go_to, self._end = backend, loop, go_to, end
        self._waiting: dict[Batch, str] = {}  # with the server that has turned them away

    @property
    def idle(self) -> bool:
        return not self._waiting

    def follow(self, batch: Batch) -> None:
        """Before the batch ends."""
        task, backend = batch.task, self._backend
        if task.stopped or not (task.offload and backend.settles_by_id and backend.can_reshard):
            return
        if batch.hop == MOST_HOPS or not (batch.answered or batch.node not in backend.nodes):
            return
        if left := [at for at in batch.positions if task.codes[at] == codes.NODE_UNHEALTHY]:
            waiting = Batch(task, NO_NODE, CLAIM, left, batch.hop + 1, queued_s=self._loop.now)
            task.batches[waiting], self._waiting[waiting] = None, batch.node

    def tick(self) -> None:
        for batch, server in list(self._waiting.items()):
            if batch not in batch.task.batches or self._go_on(batch, server):
                del self._waiting[batch]

    def _go_on(self, batch: Batch, server: str) -> bool:
        """False while it has to wait."""
        task, groups = batch.task, dict[str, list[int]]()
        left = set(batch.positions)
        for node, positions in first_nodes(self._backend, task, shares={}).items():
            if node != server and (moved := left.intersection(positions)):
                groups[node] = sorted(moved)
        if not groups and self._loop.now < batch.queued_s + MAP_LAG_S:
            return False
        task.nodes[server] = sorted(set(task.nodes[server]).difference(*groups.values()))
        self._go_to(batch, groups, batch.hop, None)
        self._end(batch)
        return True
