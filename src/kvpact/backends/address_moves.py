"""Keeps a node of a fixed list from serving writes that were replaced while it was away.

If an address leads to server A, then B, then A again, A has missed B's writes. Mostly it notices
that itself (see `store/terms.py`). But it cannot if its own dials went on leading to itself, as
when both machines have the IP address. Then the executors that met B are the only witnesses.

Each notes whom it met, in memory that outlives its process, and tells the next two nodes of the
list. Before it uses a new link it consults its notes and those two nodes. If another server has
answered at the address, it says when, and the node drops the plain keys that it got before then. A
restart loses nothing this way: the earlier server last answered before the later one began. For
that, an answer is dated by when its request was sent, since a paused executor may read it long
after its server has gone. And news is dated by its receiver's clock (see `node_states`).
"""

import struct
from collections.abc import Sequence
from functools import partial

from kvpact.backends.base import Context
from kvpact.backends.native_client import NativeClient
from kvpact.backends.node_states import NodeStates, Reading
from kvpact.backends.placement import FixedList
from kvpact.linux import own_network
from kvpact.timing import NODE_SILENCE_S, OVERDUE_S
from kvpact.wire.links import Refusal
from kvpact.wire.store_messages import Displaced, ExecutorGreeting, Sightings

NEIGHBOURS = 2

_NOTE = struct.Struct("8sd8sd")  # the last two servers, the latest first, and when each answered
_NOBODY = bytes(8)


class Notes:
    """Which servers this rank has met at each address."""

    def __init__(self, nodes: Sequence[str], memory: memoryview) -> None:
        self._nodes = nodes
        self._indexes = {node: index for index, node in enumerate(nodes)}
        self._memory = memory

    def neighbours(self, node: str, direction: int = 1) -> list[str]:
        """With -1, those whose neighbour it is."""
        nodes, index = self._nodes, self._indexes[node]
        steps = range(1, min(NEIGHBOURS + 1, len(nodes)))
        return [nodes[(index + direction * step) % len(nodes)] for step in steps]

    def met(self, node: str, server: bytes, clock_s: float) -> float | None:
        """Note that the server answered then. Returns when another one last did."""
        offset = self._indexes[node] * _NOTE.size
        if offset + _NOTE.size > len(self._memory):  # past 2,048 nodes, only neighbours remember
            return None
        latest, latest_s, other, other_s = _NOTE.unpack_from(self._memory, offset)
        if latest != server[:8]:
            other, other_s = latest, latest_s
        _NOTE.pack_into(self._memory, offset, server, clock_s, other, other_s)
        return None if other == _NOBODY else float(other_s)


class AddressMoves:
    """The `Guard` of every client in a fixed list."""

    def __init__(self, nodes: Sequence[str], context: Context) -> None:
        self._context = context
        self._network = context.network
        self._notes = Notes(nodes, context.notes)
        self._states = NodeStates(context.network)
        self._clients: dict[str, NativeClient] = {}  # that the executor has
        self._has_work = False
        self._reached: set[str] = set()  # the nodes that it has ever had a link to
        self._met: dict[str, tuple[bytes, float]] = {}  # whom each open link has met, and when
        self._asking: dict[str, tuple[float, list[NativeClient]]] = {}  # until when, and whom
        self._visits: dict[NativeClient, float] = {}  # to neighbours not in use; until when

    def client(self, node: str) -> NativeClient:
        self._has_work = self._has_work or any(client.used for client in self._clients.values())
        serial = self._context.serials.draw(node)
        # Being turned away would have the node's ramp follow its wait, and promise 6 broken.
        can_wait = not self._has_work and node not in self._reached
        greeting = ExecutorGreeting(serial, b"", node, can_wait, own_network())
        self._clients[node] = NativeClient(node, greeting.encode(), self._context, self)
        return self._clients[node]

    def tick(self) -> None:
        if not (self._asking or self._visits):
            return
        now = self._network.loop.now
        for node in [node for node, (until_s, _) in self._asking.items() if now > until_s]:
            self._stop_asking(node)
        for visit in [visit for visit, until_s in self._visits.items() if now > until_s]:
            visit.close()

    def is_asking(self, node: str) -> bool:
        return node in self._asking

    def opened(self, client: NativeClient, server: bytes) -> None:
        self._states.opened(client)
        if client not in self._visits:
            self._reached.add(client.node)
            self._states.read(client, partial(self._look_for_moves, client, server))
            self._report_again(client)

    def served(self, node: str, server: bytes, asked_s: float) -> None:
        self._notes.met(node, server, asked_s)

    def sighted(self, client: NativeClient, sightings: Sightings) -> None:
        node, servers, reading = (
            sightings.address,
            sightings.servers,
            self._states.readings.get(client),
        )
        if client in self._visits:
            client.close()
        if (own := self._clients.get(node)) and own.greeting and servers:
            others_s = [seen_s for server, seen_s in servers if server != own.greeting.server]
            # Clocks drift, so only a reply is dated. It follows a fresh reading of both.
            if others_s and sightings.id and reading and own in self._states.readings:
                self._displace(own, reading.from_node(max(others_s)))
            if servers[0][0] != own.greeting.server and own in self._states.readings:
                cause = "another server now answers at this address"
                return self._context.listener.failed(node, cause, final=False)
        if sightings.id and node in self._asking:
            self._stop_asking(node)

    def failed(self, client: NativeClient, refusal: Refusal) -> None:
        if client in self._visits:
            client.close()
        else:
            self._context.listener.failed(client.node, refusal.reason, refusal.final)
        for node, (_, asked) in list(self._asking.items()):
            if client in asked:
                asked.remove(client)
                if not asked and node in self._asking:
                    self._stop_asking(node)

    def closed(self, client: NativeClient) -> None:
        self._has_work |= client.used
        self._states.closed(client)
        if self._visits.pop(client, None) is None:
            del self._clients[client.node]
            self._asking.pop(client.node, None)
            self._met.pop(client.node, None)

    def _displace(self, own: NativeClient, other_s: float) -> None:
        """The node acts on this before any later request of the link."""
        clock_s = self._states.readings[own].for_node(other_s)
        own.ask(lambda request_id: Displaced(request_id, clock_s), lambda _: None)

    def _report(
        self, neighbour: NativeClient, node: str, server: bytes, met_s: float, reading: Reading
    ) -> None:
        neighbour.report_server(node, server, reading.for_node(met_s))
        if asking := self._asking.get(node):  # it lives, so its reply is worth the wait
            self._asking[node] = (self._network.loop.now + OVERDUE_S, asking[1])

    def _report_again(self, neighbour: NativeClient) -> None:
        """It may have been away for the first report, and it tells only links that have asked."""
        for node in self._notes.neighbours(neighbour.node, -1):
            if node in self._met and neighbour not in self._asking.get(node, (0, []))[1]:
                self._states.read(
                    neighbour, partial(self._report, neighbour, node, *self._met[node])
                )

    def _look_for_moves(self, own: NativeClient, server: bytes, reading: Reading) -> None:
        node, met_s = own.node, reading.asked_s
        self._met[node] = server, met_s
        if (other_s := self._notes.met(node, server, met_s)) is not None:
            self._displace(own, other_s)
        asked = [self._reach(neighbour) for neighbour in self._notes.neighbours(node)]
        for client in asked:
            self._states.read(client, partial(self._report, client, node, server, met_s))
            if client not in self._visits:
                self._context.listener.written_to(client.node)
        if asked:
            self._asking[node] = (self._network.loop.now + OVERDUE_S, asked)
        else:
            own.approve()

    def _reach(self, neighbour: str) -> NativeClient:
        if (client := self._clients.get(neighbour)) and client.dialled:
            return client
        client = NativeClient(neighbour, FixedList.store_id, self._context, self)
        self._visits[client] = self._network.loop.now + 2 * NODE_SILENCE_S
        client.probe()
        return client

    def _stop_asking(self, node: str) -> None:
        del self._asking[node]
        self._clients[node].approve()
