"""Lays a plan's ranks and nodes out over addresses, and holds those that this machine runs."""

import os
import socket

import msgspec

from kvpact.harness.cluster import LocalStore, Node, Process
from kvpact.harness.cluster.etcd import LocalEtcd
from kvpact.harness.cluster.network import (
    SWITCH_ADDRESS,
    Host,
    Link,
    Switch,
    cap_device,
    cap_loopback,
)
from kvpact.harness.cluster.process import reserve_rank_ports, start_all, stop_all
from kvpact.harness.cluster.relay import Relay
from kvpact.harness.errors import HarnessError
from kvpact.harness.load.process import Rank
from kvpact.harness.load.rank import RankConfig
from kvpact.harness.plan import RELAYED_ACTIONS, Fault, Plan, Spread
from kvpact.harness.storage import Storage
from kvpact.store_option.locator import FixedStore

NODE_PORT = 7400  # on a host of its own


def relayed_groups(plan: Plan, fault: Fault) -> list[tuple[str, int]]:
    """The replicas and nodes through whose relays the fault works."""
    if fault.action not in RELAYED_ACTIONS or fault.target == "disk":
        return []
    if fault.target == "node":
        return [("node", fault.index)]
    peers, store = [("replica", fault.index)], [("node", n) for n in range(plan.store_nodes)]
    return {"peers": peers, "store": store, "all": peers + store}[
        fault.options.get("from", "peers")
    ]


def spread_addresses(plan: Plan, spread: Spread) -> tuple[list[str], list[str]]:
    """Every node's and every rank's address. Each machine takes a stretch, and ports in turn."""
    next_port: dict[str, int] = {}

    def deal(count: int, machines: list[str]) -> list[str]:
        addresses = []
        for index in range(count):
            machine = machines[index * len(machines) // count]
            next_port[machine] = next_port.get(machine, spread.first_port - 1) + 1
            addresses.append(f"{machine}:{next_port[machine]}")
        return addresses

    nodes = deal(0 if plan.store else plan.store_nodes, spread.store_machines)
    return nodes, deal(plan.replicas * plan.ranks, spread.rank_machines)


class Layout:
    def __init__(self, plan: Plan, machine: str, store: LocalStore) -> None:
        """Leaving `store` ends all the processes."""
        self.plan, self._machine, self._store, self._context = plan, machine, store, store.context
        if plan.loopback_link:
            cap_loopback(plan.loopback_link)
        self._switch = Switch(store, store.context) if plan.makes_links else None
        if self._switch:
            store.host = SWITCH_ADDRESS
        self.node_hosts = self._add_hosts(plan.node_link, plan.store_nodes)
        self._replica_hosts = self._add_hosts(plan.replica_link, plan.replicas)
        self._relayed = {group for fault in plan.faults for group in relayed_groups(plan, fault)}
        if plan.spread:
            node_addresses, rank_addresses = spread_addresses(plan, plan.spread)
        else:
            node_addresses = self._free_addresses(0 if plan.store else plan.store_nodes)
            if plan.racks:
                node_addresses.sort()  # so that a rack's addresses are consecutive
            for index in self.node_hosts:
                if ("node", index) not in self._relayed:
                    (node_addresses[index],) = self._on_host(index, 1)
            rank_addresses = [
                address
                for _ in range(plan.replicas)
                for address in reserve_rank_ports(
                    store, plan.ranks, plan.replica_machines or plan.ranks
                )
            ]
        if plan.valkey:
            store.add_valkey(plan.valkey, node_addresses)
        self.nodes: dict[int, Node] = {}
        self.ranks: dict[tuple[int, int], Rank] = {}
        self.relays: dict[tuple[str, int], Relay] = {}
        named = plan.named_store
        self.node_addresses = list(named.nodes) if isinstance(named, FixedStore) else node_addresses
        self.node_numbers = {address: index for index, address in enumerate(self.node_addresses)}
        # For each node, the addresses that it is yet to get: to advertise, and to listen on.
        self._later_addresses: dict[int, list[tuple[str, str]]] = {}
        self.etcd = self._add_etcd() if plan.etcd_members else None
        store.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        self.system_cores = self._set_cores_aside(plan.system_cores)
        self.storage: dict[int, Storage] = {}
        self._add_nodes(node_addresses)
        if plan.cap_device and plan.node_link and self.nodes:
            rate = plan.node_link.bytes_per_s * len(self.nodes)
            link = msgspec.structs.replace(plan.node_link, bytes_per_s=rate)
            store.enter_context(cap_device(plan.cap_device, link))
        self._cores = self._set_cores_aside(
            plan.own_cores * sum(map(self._is_local, rank_addresses))
        )
        for replica in range(plan.replicas):
            first = replica * plan.ranks
            self._add_replica(replica, rank_addresses[first : first + plan.ranks])
        store.callback(lambda: stop_all([*self.ranks.values(), *self.relays.values()]))

    def _add_hosts(self, link: Link | None, count: int) -> dict[int, Host]:
        if not (link and self._switch):
            return {}
        return {index: self._switch.add_host(link) for index in range(count)}

    def _free_addresses(self, count: int) -> list[str]:
        return [self._store.address() for _ in range(count)]

    def _on_host(self, node: int, count: int) -> list[str]:
        return [f"{self.node_hosts[node].address}:{NODE_PORT + n}" for n in range(count)]

    def _is_local(self, address: str) -> bool:
        return not self.plan.spread or address.rpartition(":")[0] == self._machine

    def _set_cores_aside(self, count: int) -> list[int]:
        """Cores that no process of the run uses unless it is given them."""
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) <= count:
            raise HarnessError(f"the run needs over {count} cores, and {len(cores)} are free")
        os.sched_setaffinity(0, cores[: len(cores) - count])
        return cores[len(cores) - count :]

    def _behind_relay(self, group: str, index: int, addresses: list[str]) -> list[str]:
        """Where the group's processes listen: behind a relay if a fault will need one."""
        if (group, index) not in self._relayed:
            return addresses
        behind = self._free_addresses(len(addresses))
        if group == "node" and index in self.node_hosts:
            behind = self._on_host(index, len(addresses))
        routes = dict(zip(addresses, behind, strict=True))
        self.relays[group, index] = Relay(f"{group} {index}", routes, self._context)
        return behind

    def _store_for(self, group: str, index: int) -> str:
        if self.plan.valkey:
            return self._store.url
        if self.etcd is None:
            return self.plan.store or ",".join(self.node_addresses)
        isolated = {(f.target, f.index) for f in self.plan.faults if f.action == "isolate"}
        if (group, index) in isolated:
            return self.etcd.url_behind_relay(group, index)
        return self.etcd.url

    def _add_etcd(self) -> LocalEtcd:
        spread = self.plan.spread
        if spread is None:
            return self._store.add_etcd(self._free_addresses(self.plan.etcd_members))
        # etcd listens on addresses, not on names.
        hosts = {name: socket.gethostbyname(name) for name in spread.etcd_machines}
        clients, peers = (
            [f"{host}:{spread.first_port - below}" for host in hosts.values()] for below in (2, 1)
        )
        return self._store.add_etcd(clients, peers=peers, host=hosts.get(self._machine, ""))

    def _add_nodes(self, addresses: list[str]) -> None:
        for index, address in enumerate(addresses):
            if self._is_local(address):
                known = [address, *self._addresses_after(index)]
                self.node_numbers |= dict.fromkeys(known, index)
                pairs = zip(known, self._behind_relay("node", index, known), strict=True)
                (_, listen), *self._later_addresses[index] = pairs
                flags = [word.replace("{node}", str(index)) for word in self.plan.store_options]
                storage = self._store.enter_context(Storage(self.plan, index, flags, self._context))
                flags += storage.flags
                if self.plan.racks:
                    flags += ["--rack", f"rack-{self.plan.rack_of(index)}"]
                if self.etcd:
                    flags += ["--join", self._store_for("node", index)]
                if not self.plan.valkey and (self.etcd or listen != address):
                    flags += ["--advertise", address]
                if self.plan.valkey and self._switch:  # no other machine can reach it
                    flags += ["--protected-mode", "no"]
                node = self._store.add_node(self.plan.capacity_bytes, *flags, address=listen)
                node.name, node.cores = f"node {index}", self.system_cores
                node.inside = self.node_hosts[index].entrance if self.node_hosts else ()
                node.env |= storage.environment
                self.nodes[index], self.storage[index] = node, storage

    def _addresses_after(self, node: int) -> list[str]:
        count = sum((f.action, f.index) == ("readdress", node) for f in self.plan.faults)
        if node in self.node_hosts and ("node", node) not in self._relayed:
            return self._on_host(node, 1 + count)[1:]
        return self._free_addresses(count)

    def readdress(self, node: int) -> None:
        """The node has another address from its next start."""
        self.node_addresses[node], listen = self._later_addresses[node].pop(0)
        self.nodes[node].move_to(listen)
        self.nodes[node].set_flag("--advertise", self.node_addresses[node])

    def _add_replica(self, replica: int, addresses: list[str]) -> None:
        store = self._store_for("replica", replica)
        for rank, listen in enumerate(self._behind_relay("replica", replica, addresses)):
            if self._is_local(listen):
                cores = self._cores.pop() if self._cores else None, self.system_cores or None
                config = RankConfig(self.plan, replica, rank, store, addresses, listen, *cores)
                config.nodes = self.node_numbers
                process = self.ranks[replica, rank] = Rank(self._context, config)
                process.inside = (
                    self._replica_hosts[replica].entrance if self._replica_hosts else ()
                )

    def machine_of(self, replica: int, rank: int) -> list[Rank]:
        """Empty if it is another machine."""
        places = ((replica, each) for each in self.plan.machine_ranks(replica, rank))
        return [self.ranks[place] for place in places if place in self.ranks]

    @property
    def processes(self) -> list[Process]:
        return [*self._store.processes, *self.relays.values(), *self.ranks.values()]

    def start_store(self) -> None:
        late = self.plan.late_nodes()
        first = [node for index, node in self.nodes.items() if index not in late]
        start_all([*(self.etcd.processes if self.etcd else ()), *first, *self.relays.values()])
        if self.etcd and not self.plan.spread:  # across machines the start is fixed
            self.etcd.wait_formed(self.plan.store_nodes - len(late))
