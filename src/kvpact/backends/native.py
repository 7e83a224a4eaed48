"""kvpact's own store nodes as a backend."""

from collections.abc import Callable, Sequence
from functools import partial

from kvpact.backends.address_moves import Notes
from kvpact.backends.base import Batch, Context, Task
from kvpact.backends.native_link import NodeLink
from kvpact.backends.placement import FixedList, Maps, Placement
from kvpact.chains import WIDTH, Groups
from kvpact.sizes import MIN_RANGES
from kvpact.timing import FRESH_GREETING_S, NODE_SILENCE_S, OVERDUE_S
from kvpact.wire.links import Refusal
from kvpact.wire.store_messages import Sightings


class NativeBackend:
    grants_turns = True
    settles_by_id = False

    def __init__(self, placement: Placement, context: Context) -> None:
        self._placement = placement
        self._context = context
        fixed = isinstance(placement, FixedList)
        entries = len(placement.nodes) if fixed else MIN_RANGES
        self.groups = Groups(entries, min(WIDTH, entries))
        self._links: dict[str, NodeLink] = {}
        self._probed: set[str] = set()  # the nodes whose probe has no answer yet
        self._notes = Notes(placement.nodes, context.notes) if fixed else None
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
    def maps(self) -> Maps | None:
        return self._placement.maps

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
            self._links[node] = NodeLink(node, self._context, self)
        self._links[node].probe(self._placement.store_id)

    def looking_up(self, node: str) -> bool:
        return node in self._asking or self._links[node].looking_up

    def answer_is_due(self, node: str) -> bool:
        return self._links[node].answer_is_due

    def oldest_turn_s(self, node: str) -> float:
        return self._links[node].oldest_turn_s

    def takes_offer(self, node: str, slices: int) -> bool:
        return node in self._links and self._links[node].takes_unasked(slices)

    def send(self, batch: Batch) -> None:
        self._links[batch.node].send(batch)

    def settle(self, node: str, task: Task, verdict: bytes, done: Callable[[], None]) -> None:
        link = self._links[node]
        if self._notes and link.greeting:
            notes, server, sent_s = self._notes, link.greeting.server, self._context.network.clock()

            def acknowledged() -> None:
                notes.met(node, server, sent_s)
                done()

            return link.settle(task, verdict, acknowledged)
        link.settle(task, verdict, done)

    def hold(self, node: str, tasks: Sequence[Task], done: Callable[[list[bool]], None]) -> None:
        self._links[node].hold(tasks, done)

    def progress(self, node: str, writes: bool) -> int:
        return self._links[node].received

    def abandon(self, batch: Batch) -> bool:
        self._links[batch.node].abandon(batch)
        return True

    def reset(self, node: str) -> None:
        self._probed.discard(node)
        self._asking.pop(node, None)
        self._confirming.discard(node)
        if link := self._links.pop(node, None):
            link.close()

    def tick(self) -> None:
        if self.maps:
            self.maps.tick()
        now = self._context.network.loop.now
        for node in [node for node, (until_s, _) in self._asking.items() if now > until_s]:
            self._stop_asking(node)
        for link in [link for link, until_s in self._visits.items() if now > until_s]:
            self._end_visit(link)

    # What the links report.

    def link_opened(self, link: NodeLink) -> None:
        if link in self._visits:
            return
        greeting = link.greeting
        assert greeting
        if self._notes is None:
            return self.link_pinged(link)
        now_s = self._context.network.clock()
        look = partial(self._look_for_moves, self._notes, link, greeting.server, now_s)
        if now_s - link.dialled_s < FRESH_GREETING_S:
            return look()
        # The greeting may have waited in a buffer, and its server may be gone by now.
        self._confirming.add(link.node)
        link.confirm(look)

    def link_pinged(self, link: NodeLink) -> None:
        node = link.node
        waits = node in self._probed and node not in self._asking and node not in self._confirming
        if waits and self._links[node].greeting:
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
        if (own := self._links.get(node)) and own.greeting and servers:
            if ages_s := [age_s for server, age_s in servers if server != own.greeting.server]:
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
            own.displace(max(0.0, now_s - other_s))
        asked = [self._reach(neighbour) for neighbour in notes.neighbours(node)]
        for link in asked:
            link.report_server(node, server, met_s)
            if link not in self._visits:
                self._context.listener.written_to(link.node)
        if asked:
            self._asking[node] = (network.loop.now + OVERDUE_S, asked)
        self.link_pinged(own)

    def _reach(self, neighbour: str) -> NodeLink:
        if (link := self._links.get(neighbour)) and link.dialled:
            return link
        link = NodeLink(neighbour, self._context, self)
        self._visits[link] = self._context.network.loop.now + 2 * NODE_SILENCE_S
        link.probe(self._placement.store_id)
        return link

    def _end_visit(self, link: NodeLink) -> None:
        del self._visits[link]
        link.close()

    def _stop_asking(self, node: str) -> None:
        del self._asking[node]
        self.link_pinged(self._links[node])
