"""One Valkey server or a cluster, behind the backend interface."""

import logging
import random
from collections.abc import Callable, Sequence
from functools import partial
from math import inf

from kvpact.backends.base import Context, Task
from kvpact.backends.valkey.client import ValkeyClient
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.follower import TopologyFollower
from kvpact.backends.valkey.forwarder import Forwarder, Verdict
from kvpact.backends.valkey.jobs import Check, Open
from kvpact.backends.valkey.keys import HASH_SLOTS, hash_slot
from kvpact.backends.valkey.link import start_thread
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import Setup, ask_witnesses, prepare
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.sightings import Sightings
from kvpact.backends.valkey.term import address_kind
from kvpact.backends.valkey.topology import Topology
from kvpact.backends.valkey.visits import Visits
from kvpact.chains import Groups
from kvpact.timing import TERM_S
from kvpact.wire.store_messages import STARTING

ONLY_WHILE_DIALLED = (
    "Valkey at %s drops its plain keys if no replica reaches it for %g s, since another server may "
    "have had that address. Give its own IP address and allow CLIENT INFO, or if no other server "
    "can ever answer there, end the store's URL with ?fixed-address"
)

log = logging.getLogger(__name__)


class ValkeyBackend:
    scope = "valkey"
    obstacle = ""
    maps = None  # a server refuses by itself what is not its own
    grants_turns = False
    # A run stays on one server, which sees a fork point only if it holds the next block too.
    groups = Groups(HASH_SLOTS, 1)
    settles_by_id = True

    def __init__(self, location: ValkeyLocation, context: Context) -> None:
        self.location, self.context = location, context
        self.nodes: Sequence[str] = location.seeds
        self.owners: Sequence[str] = Topology.of_one(location.seeds[0]).owners()  # by hash slot
        self._topology: Topology | None = None
        self._clients: dict[str, ValkeyClient] = {}
        self._visits, self._sightings = Visits(context.notes), Sightings(location)
        self._retirements, loop = Retirements(location), context.network.loop
        self._follower = TopologyFollower(
            location,
            loop,
            self._worth_asking,
            self.adopt,
            self._reached,
            self._displaced,
            self._retirements,
            self._locate,
        )
        self._forwarder = Forwarder(location, loop, lambda slot: self.owners[slot], self.redirected)

    def places(self, task: Task) -> Sequence[int]:
        if len(self.nodes) == 1:
            return [0] * len(task.blocks)
        return [hash_slot(block) for block in task.blocks]

    def tick(self) -> None:
        pass

    def client(self, node: str) -> ValkeyClient:
        self._clients[node] = ValkeyClient(node, self.location, self.context, self)
        return self._clients[node]

    # What the clients ask for, and report.

    def prepare(self, server: Server) -> Setup:
        return prepare(server, self._retirements, self._locate)

    def replaced_s(self, server: Server) -> float | None:
        return ask_witnesses(server, self._locate(server.topology()), server.process())

    def forward(self, verdicts: list[Verdict], done: Callable[[], None]) -> None:
        self._forwarder.forward(verdicts, done)

    def redirected(self, node: str) -> None:
        self._follower.redirected(node)

    def closed(self, client: ValkeyClient) -> None:
        del self._clients[client.node]
        if client.visit:
            self._visits.save()

    def connected(self, client: ValkeyClient, setups: list[Setup]) -> None:
        """Every link has opened. No work is sent until the server knows who has stood in for it."""
        node, setup = client.node, setups[-1]
        try:
            if any(other.process != setup.process for other in setups):
                raise ServerError("several servers answer at this address; give each its own")
            if self._topology is None:
                self._begin(node, setup)
        except ServerError as error:
            return self.context.listener.failed(node, str(error), error.final)
        sightings = [self._visits.replaced_s(setup.process, setup.topology)]
        sightings += [other.replaced_s for other in setups]
        if not setup.may_move:  # or else its term does this, and spares the placed keys
            sightings.append(self._sightings.replaced_s(setup))
        check = Check(max((at_s for at_s in sightings if at_s is not None), default=None))
        client.links[0].add(Open(client.serial, address_kind(self.location, setup.may_move)))
        client.links[0].add(check, partial(self._admit, client, setup, check))

    def _admit(self, client: ValkeyClient, setup: Setup, check: Check) -> None:
        node = client.node
        if check.emptied:
            log.warning("another server has answered in place of %s, so it starts empty", node)
            self.redirected(node)  # it has to take its hash slots again
        client.process, client.admitted_s = setup.process, check.sent_s
        client.visit = self._visits.begin(setup.process, setup.topology, check.sent_s)
        if setup.topology.ranges:
            self._sightings.add(setup, check.sent_s)
        self._follower.may_move = setup.may_move
        self.adopt(setup.topology)
        if node in self.nodes:
            self.context.listener.answered(node)

    def _begin(self, node: str, setup: Setup) -> None:
        topology = setup.topology
        if topology.replicas:
            raise ServerError(
                f"unsafe for kvpact: the cluster has a replica, {topology.replicas[0]}, and "
                "after a failover the old primary could serve replaced blocks; remove the replicas",
                final=True,
            )
        if not topology.ranges:
            raise ServerError("none of the cluster's hash slots has a server")
        if setup.wait_s:
            raise ServerError(STARTING + "it waits in case another server had this address")
        if setup.may_move:
            log.warning(ONLY_WHILE_DIALLED, node, TERM_S)
        if setup.advice:
            log.warning("Valkey at %s %s", node, setup.advice)

    def adopt(self, topology: Topology) -> None:
        if not topology.ranges:
            return
        before, topology = self._topology, self._locate(topology)
        if before is None:
            start_thread(partial(self._follower.run, topology))
        # A server that has given its last slot away is still owed verdicts, and passes them on.
        primaries = {at for name, at in topology.addresses.items() if name not in topology.idle}
        nodes = sorted({*topology.servers, *primaries.intersection(self.nodes if before else ())})
        if before is None or topology.ranges != before.ranges or nodes != self.nodes:
            self._topology, self.owners, self.nodes = topology, topology.owners(), nodes
            self._visits.follow(topology)
            self.context.listener.nodes_changed()

    def _reached(self, node: str, process: str, dialled_s: float) -> None:
        """A proxy may keep old links to one server while it leads everybody new to another."""
        client = self._clients.get(node)
        if client and client.admitted_s < dialled_s and client.process != process:
            self.context.listener.failed(node, "another server has its address", False)

    def _displaced(self, times_s: dict[str, float]) -> None:
        """An idle link outlasts a pause or a cut of any length. A new one hears the witnesses."""
        for node, client in list(self._clients.items()):
            if client.visit and client.admitted_s < times_s.get(client.visit.member, -inf):
                self.context.listener.failed(node, "another server has stood in for it", False)

    def _locate(self, topology: Topology) -> Topology:
        """Until there is a topology, an address may be a seed that leads to several servers."""
        return topology.moved(self._answering()) if self._topology else topology

    def _answering(self) -> dict[str, str]:
        """Where each server has answered, by its name in the cluster. That outweighs what it says
        of itself: it may have two addresses, and does not notice when it gets a new one."""
        return {c.visit.member: node for node, c in list(self._clients.items()) if c.visit}

    def _worth_asking(self) -> list[str]:
        if answering := list(self._answering().values()):
            return [random.choice(answering)]
        return [*self.location.seeds, random.choice(self.nodes)]
