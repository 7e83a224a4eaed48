"""One Valkey server or a cluster, behind the backend interface."""

import logging
import random
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace

from kvpact.backends.base import Context
from kvpact.backends.task import Task
from kvpact.backends.valkey.client import ValkeyClient
from kvpact.backends.valkey.follower import TopologyFollower
from kvpact.backends.valkey.forwarder import Forwarder, Verdict
from kvpact.backends.valkey.keys import HASH_SLOTS, hash_slot
from kvpact.backends.valkey.link import start_thread
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import Setup
from kvpact.backends.valkey.tags import Demands
from kvpact.backends.valkey.topology import Topology
from kvpact.keys.chains import Groups
from kvpact.keys.identity import split_ids
from kvpact.net.tcp import TcpNetwork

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
        location = replace(location, names_for=self._names_for)
        self.location, self.context = location, context
        self.nodes: Sequence[str] = location.seeds
        self.owners: Sequence[str] = Topology.of_one(location.seeds[0]).owners()  # by hash slot
        self.racks: dict[str, str] = {}
        assert isinstance(context.network, TcpNetwork), "links use real sockets"
        self.demands = Demands(context.network.secrets[0], context.key_ids)
        self._topology: Topology | None = None
        self._clients: dict[str, ValkeyClient] = {}
        loop = context.network.loop
        self._follower = TopologyFollower(
            location,
            loop,
            lambda: self._topology,
            self._worth_asking,
            self._adopt,
            self._reached,
        )
        self._forwarder = Forwarder(location, loop, lambda slot: self.owners[slot], self.redirected)
        start_thread(self._follower.run)

    @property
    def can_reshard(self) -> bool:
        return self._topology is not None and self._topology.clustered

    def places(self, task: Task) -> Sequence[int]:
        if len(self.nodes) == 1:
            return [0] * task.count
        return [hash_slot(block) for block in split_ids(task.ids)]

    def date_offload(self, task: Task, done: Callable[[], None]) -> None:
        done()

    def tick(self) -> None:
        pass

    def close(self) -> None:
        self._follower.is_wanted = False

    def client(self, node: str) -> ValkeyClient:
        self._clients[node] = ValkeyClient(node, self.location, self.context, self)
        return self._clients[node]

    # What the clients ask for, and report.

    def forward(self, verdicts: list[Verdict], done: Callable[[], None]) -> None:
        self._forwarder.forward(verdicts, done)

    def redirected(self, node: str) -> None:
        self._follower.redirected(node)

    def closed(self, client: ValkeyClient) -> None:
        del self._clients[client.node]

    def connected(self, node: str, setup: Setup) -> None:
        """Every link to the server has opened."""
        if self._topology is None and setup.advice:
            log.warning("Valkey at %s %s", node, setup.advice)
        self._adopt(setup.topology)
        if node not in self.nodes:
            return
        if self._topology is None:
            self.context.listener.failed(
                node, "none of the cluster's hash slots has a server", False
            )
        elif self._clients[node].setup is None:
            self.context.listener.failed(node, "it is a replica", False)
        else:
            self.context.listener.answered(node)

    def _adopt(self, topology: Topology) -> None:
        if not (topology.ranges and self._follower.is_wanted):
            return
        if before := self._topology:  # until then an address may be a seed that leads to several
            topology = topology.moved(self._answering())
        self._topology = topology
        if before is None or topology.ranges != before.ranges:
            self.owners, self.nodes = topology.owners(), topology.servers
            self.context.listener.nodes_changed()

    def _reached(self, node: str, process: str, dialled_s: float) -> None:
        """A proxy may keep old links to one server while it leads everybody new to another."""
        client = self._clients.get(node)
        setup = client.setup if client and client.admitted_s < dialled_s else None
        if setup and setup.process != process:
            self.context.listener.failed(node, "another server has its address", False)

    def _names_for(self, address: str) -> Collection[str]:
        """Any thread may ask. An address is only a hint, since another cluster's server may get a
        dead member's. Only a seed can lead to another cluster, and only once no member answers."""
        if not self._topology or (address in self.location.seeds and not self._answering()):
            return ()
        return self._topology.addresses.keys()

    def _answering(self) -> dict[str, str]:
        """Where each server has answered, by its name in the cluster. That outweighs what it says
        of itself: it may have two addresses, and does not notice when it gets a new one."""
        clients = list(self._clients.items())
        return {client.setup.topology.myself: node for node, client in clients if client.setup}

    def _worth_asking(self) -> list[str]:
        if answering := list(self._answering().values()):
            return [random.choice(answering)]
        assert self._topology
        # Replicas count too: one of them may have taken over from the only primary.
        members = list(self._topology.addresses.values())
        return [*self.location.seeds, *random.sample(members, min(2, len(members)))]
