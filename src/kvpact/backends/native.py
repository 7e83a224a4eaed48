"""kvpact's own store nodes as a backend."""

from collections.abc import Callable, Sequence
from functools import partial

from kvpact.backends.address_moves import FRESH_S, NEIGHBOUR_WAIT_S, Notes
from kvpact.backends.base import OFFER, PUT, Batch, Context, Task
from kvpact.backends.native_link import NodeLink
from kvpact.backends.placement import FixedList, Placement
from kvpact.wire.links import Refusal
from kvpact.wire.store_messages import Sightings

SEPARATE_LINK_BYTES = 128 << 10  # from this slice size, reloads do not queue behind offloads
VISIT_S = 2.0


class NativeBackend:
    offers = True
    settles_by_id = False

    def __init__(self, placement: Placement, context: Context) -> None:
        self._placement = placement
        self._context = context
        self._lanes = 1 + (context.slots.slice_bytes >= SEPARATE_LINK_BYTES)
        self._links: dict[str, list[NodeLink]] = {}  # offloads' slices go on the last
        self._probed: set[str] = set()  # the nodes whose probe has no answer yet
        self._notes = (
            Notes(placement.nodes, context.notes) if isinstance(placement, FixedList) else None
        )
        self._asking: dict[str, tuple[float, list[NodeLink]]] = {}  # until when, and whom
        self._confirming: set[str] = set()  # the nodes whose greeting came late
        self._visits: dict[NodeLink, float] = {}  # to neighbours that are not in use; until when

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
        return node in self._asking or any(link.looking_up for link in self._links[node])

    def send(self, batch: Batch) -> None:
        self._link_of(batch).send(batch)

    def settle(self, node: str, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        link = self._links[node][0]
        if self._notes and link.greeting:
            notes, server, sent_s = self._notes, link.greeting.server, self._context.network.clock()

            def acknowledged() -> None:
                notes.met(node, server, sent_s)
                done()

            return link.settle(task, verdict, acknowledged)
        link.settle(task, verdict, done)

    def hold(self, node: str, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        self._links[node][0].hold(tasks, done)

    def progress(self, node: str, writes: bool) -> int:
        return self._links[node][-writes].progress()

    def abandon(self, batch: Batch) -> bool:
        return self._link_of(batch).abandon(batch)

    def cut(self, batch: Batch) -> list[Batch]:
        self._asking.pop(batch.node, None)
        self._confirming.discard(batch.node)
        return self._link_of(batch).close()

    def reset(self, node: str) -> None:
        self._probed.discard(node)
        self._asking.pop(node, None)
        self._confirming.discard(node)
        for link in self._links.pop(node, ()):
            link.close()

    def tick(self) -> None:
        now = self._context.network.loop.now
        for node in [node for node, (until_s, _) in self._asking.items() if now > until_s]:
            self._stop_asking(node)
        for link in [link for link, until_s in self._visits.items() if now > until_s]:
            self._end_visit(link)

    def _link_of(self, batch: Batch) -> NodeLink:
        return self._links[batch.node][-(batch.step is PUT or batch.step is OFFER)]

    # What the links report.

    def link_opened(self, link: NodeLink) -> None:
        if link in self._visits:
            return
        links, greeting = self._links[link.node], link.greeting
        if not (greeting and all(each.greeting for each in links)):
            return
        if any(each.greeting != greeting for each in links):
            cause = "several servers answer at this address; give each its own"
            return self._context.listener.failed(link.node, cause, final=False)
        if self._notes is None:
            return self.link_pinged(link)
        now_s = self._context.network.clock()
        look = partial(self._look_for_moves, self._notes, link, greeting.server, now_s)
        if now_s - link.dialled_s < FRESH_S:
            return look()
        # The greeting may have waited in a buffer, and its server may be gone by now.
        self._confirming.add(link.node)
        link.confirm(look)

    def link_pinged(self, link: NodeLink) -> None:
        """An answer on either link proves that the node is alive."""
        node = link.node
        waits = node in self._probed and node not in self._asking and node not in self._confirming
        if waits and all(each.greeting for each in self._links[node]):
            self._probed.remove(node)
            self._context.listener.answered(node)

    def link_failed(self, link: NodeLink, refusal: Refusal) -> None:
        if link in self._visits:
            self._end_visit(link)
        else:
            self._context.listener.failed(link.node, refusal.reason, refusal.final)
        for node, (_, asked) in list(self._asking.items()):
            if link in asked:
                asked.remove(link)
                if not asked and node in self._asking:
                    self._stop_asking(node)

    def link_sighted(self, link: NodeLink, sightings: Sightings) -> None:
        node, servers = sightings.address, sightings.servers
        if link in self._visits:
            self._end_visit(link)
        for own in self._links.get(node, ()):
            if own.greeting and servers:
                ages_s = [age_s for server, age_s in servers if server != own.greeting.server]
                if ages_s:
                    own.displace(min(ages_s))
                if servers[0][0] != own.greeting.server:
                    cause = "another server now answers at this address"
                    return self._context.listener.failed(node, cause, final=False)
        if sightings.id and node in self._asking:
            self._stop_asking(node)

    # Moves of an address, which `address_moves` explains.

    def _look_for_moves(self, notes: Notes, own: NodeLink, server: bytes, met_s: float) -> None:
        network, node = self._context.network, own.node
        self._confirming.discard(node)
        now_s = network.clock()
        if (other_s := notes.met(node, server, met_s)) is not None:
            for link in self._links[node]:
                link.displace(max(0.0, now_s - other_s))
        asked = [self._reach(neighbour) for neighbour in notes.neighbours(node)]
        for link in asked:
            link.report_server(node, server, met_s)
            if link not in self._visits:
                self._context.listener.written_to(link.node)
        if asked:
            self._asking[node] = (network.loop.now + NEIGHBOUR_WAIT_S, asked)
        self.link_pinged(own)

    def _reach(self, neighbour: str) -> NodeLink:
        if (links := self._links.get(neighbour)) and links[0].dialled:
            return links[0]
        link = NodeLink(neighbour, self._context, self)
        self._visits[link] = self._context.network.loop.now + VISIT_S
        link.probe(self._placement.store_id)
        return link

    def _end_visit(self, link: NodeLink) -> None:
        del self._visits[link]
        link.close()

    def _stop_asking(self, node: str) -> None:
        del self._asking[node]
        self.link_pinged(self._links[node][0])
