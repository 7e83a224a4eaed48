"""kvpact's own store nodes as a backend."""

from collections.abc import Callable, Sequence

from kvpact.backends.base import OFFER, PUT, Batch, Context, Task
from kvpact.backends.native_link import NodeLink
from kvpact.backends.placement import Placement
from kvpact.wire.links import Refusal

SEPARATE_LINK_BYTES = 128 << 10  # from this slice size, reloads do not queue behind offloads


class NativeBackend:
    offers = True

    def __init__(self, placement: Placement, context: Context) -> None:
        self._placement = placement
        self._context = context
        self._lanes = 1 + (context.slots.slice_bytes >= SEPARATE_LINK_BYTES)
        self._links: dict[str, list[NodeLink]] = {}  # offloads' slices go on the last
        self._probed: set[str] = set()  # the nodes whose probe has no answer yet

    @property
    def nodes(self) -> Sequence[str]:
        return self._placement.nodes

    @property
    def owners(self) -> Sequence[str]:
        return self._placement.owners

    @property
    def version(self) -> int:
        return self._placement.version

    @property
    def obstacle(self) -> str:
        return self._placement.obstacle

    @property
    def scope(self) -> str:
        return self._placement.scope

    def places(self, task: Task) -> Sequence[int]:
        return task.hashes

    def probe(self, node: str) -> None:
        self._probed.add(node)
        if node not in self._links:
            self._links[node] = [NodeLink(node, self._context, self) for _ in range(self._lanes)]
        for link in self._links[node]:
            link.probe(self._placement.store_id)

    def looking_up(self, node: str) -> bool:
        return any(link.looking_up for link in self._links[node])

    def send(self, batch: Batch) -> None:
        self._link_of(batch).send(batch)

    def settle(self, node: str, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        self._links[node][0].settle(task, verdict, done)

    def hold(self, node: str, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        self._links[node][0].hold(tasks, done)

    def progress(self, node: str, writes: bool) -> int:
        return self._links[node][-writes].progress()

    def abandon(self, batch: Batch) -> bool:
        return self._link_of(batch).abandon(batch)

    def cut(self, batch: Batch) -> list[Batch]:
        return self._link_of(batch).close()

    def reset(self, node: str) -> None:
        self._probed.discard(node)
        for link in self._links.pop(node, ()):
            link.close()

    def link_answered(self, node: str) -> None:
        """A link has opened, or has carried a ping. Any one proves that the node is alive."""
        if node in self._probed and all(link.open for link in self._links[node]):
            self._probed.remove(node)
            self._context.listener.answered(node)

    def link_failed(self, node: str, refusal: Refusal) -> None:
        self._context.listener.failed(node, refusal.reason, refusal.final)

    def _link_of(self, batch: Batch) -> NodeLink:
        return self._links[batch.node][-(batch.step is PUT or batch.step is OFFER)]
