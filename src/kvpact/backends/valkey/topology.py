"""Which server holds each hash slot. A wrong topology costs misses only: servers refuse what is
not theirs."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from kvpact.backends.valkey.keys import HASH_SLOTS
from kvpact.net.address import join_address, split_address


@dataclass(frozen=True)
class Topology:
    ranges: tuple[tuple[int, int, str], ...]  # first slot, last slot and server, in order
    clustered: bool = False
    myself: str = ""  # the name in its cluster of the server that was asked
    addresses: dict[str, str] = field(default_factory=dict)  # by name
    members: tuple[str, ...] = ()  # the name of each range's server
    # Names. Replicas and servers that are still being introduced serve nothing.
    idle: frozenset[str] = frozenset()

    @classmethod
    def of_one(cls, address: str) -> "Topology":
        return cls(((0, HASH_SLOTS - 1, address),))

    @classmethod
    def of_cluster(cls, cluster_nodes: str, asked: str, by_name: bool = False) -> "Topology":
        """From the answer that the server at `asked` gave to CLUSTER NODES. `by_name` prefers
        the host names that servers announce, since their certificates are for those."""
        ranges, myself, addresses, idle = [], "", {}, set()
        for line in cluster_nodes.splitlines():
            name, endpoint, flags, _, _, _, _, _, *slots = line.split()
            host, _, port = endpoint.partition("@")[0].rpartition(":")
            if by_name:  # IP:PORT@BUS[,HOSTNAME[,...]]
                host = f"{endpoint},".split(",")[1] or host
            address = addresses[name] = join_address(host or split_address(asked)[0], int(port))
            if "myself" in flags.split(","):
                myself = name
            if {"slave", "handshake"}.intersection(flags.split(",")):
                idle.add(name)
            slots = [item for item in slots if not item.startswith("[")]  # those are migrations
            ranges += [(*first_and_last(item), address, name) for item in slots]
        ranges.sort()
        served, members = tuple(each[:3] for each in ranges), tuple(each[3] for each in ranges)
        return cls(served, True, myself, addresses, members, frozenset(idle))

    def moved(self, addresses: Mapping[str, str]) -> "Topology":
        """With other addresses for the servers that are named."""
        if not self.clustered:
            return self
        new = {name: addresses.get(name, old) for name, old in self.addresses.items()}
        named = zip(self.ranges, self.members, strict=True)
        ranges = tuple((first, last, new[name]) for (first, last, _), name in named)
        return replace(self, ranges=ranges, addresses=new)

    @property
    def servers(self) -> list[str]:
        return sorted({server for _, _, server in self.ranges})

    def servers_of(self, first: int, last: int) -> set[str]:
        return {server for low, high, server in self.ranges if low <= last and first <= high}

    def owners(self) -> list[str]:
        """By hash slot. One that has no server goes to a neighbour, which turns its blocks away."""
        owners: list[str] = []
        for _, last, server in self.ranges:
            owners += [server] * (last + 1 - len(owners))
        return owners + owners[-1:] * (HASH_SLOTS - len(owners))


def first_and_last(slots: str) -> tuple[int, int]:
    first, _, last = slots.partition("-")
    return int(first), int(last or first)
