"""Which server holds each hash slot. A wrong topology costs misses only: servers refuse what is
not theirs."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

from kvpact.backends.valkey.keys import HASH_SLOTS
from kvpact.wire.address import join_address, split_address


@dataclass(frozen=True)
class Topology:
    ranges: tuple[tuple[int, int, str], ...]  # first slot, last slot and server, in order
    clustered: bool = False
    replicas: tuple[str, ...] = ()
    myself: str = ""  # the name in its cluster of the server that was asked
    # A bit for each hash slot, by the name of every server in the cluster.
    slots: dict[str, int] = field(default_factory=lambda: {"": (1 << HASH_SLOTS) - 1})
    addresses: dict[str, str] = field(default_factory=dict)  # by name
    members: tuple[str, ...] = ()  # the name of each range's server

    @classmethod
    def of_one(cls, address: str) -> "Topology":
        return cls(((0, HASH_SLOTS - 1, address),))

    @classmethod
    def of_cluster(cls, cluster_nodes: str, asked: str) -> "Topology":
        """From the answer that the server at `asked` gave to CLUSTER NODES."""
        ranges, replicas = [], []
        myself, masks, addresses = "", {}, {}
        for line in cluster_nodes.splitlines():
            name, endpoint, flags, _, _, _, _, _, *slots = line.split()
            host, _, port = endpoint.partition("@")[0].rpartition(":")
            address = join_address(host or split_address(asked)[0], int(port))
            if "myself" in flags.split(","):
                myself = name
            if "slave" in flags.split(","):
                replicas.append(address)
            slots = [item for item in slots if not item.startswith("[")]  # those are migrations
            ranges += [(*_first_and_last(item), address, name) for item in slots]
            masks[name], addresses[name] = slot_mask(slots), address
        ranges.sort()
        served, members = tuple(each[:3] for each in ranges), tuple(each[3] for each in ranges)
        return cls(served, True, tuple(replicas), myself, masks, addresses, members)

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

    @property
    def unassigned(self) -> int:
        return HASH_SLOTS - sum(last + 1 - first for first, last, _ in self.ranges)

    def owners(self) -> list[str]:
        """By hash slot, if none is unassigned."""
        return [server for first, last, server in self.ranges for _ in range(first, last + 1)]


def slot_mask(ranges: Iterable[str]) -> int:
    """A bit for each hash slot of ranges that read like "5" or "7-9"."""
    return sum((2 << last) - (1 << first) for first, last in map(_first_and_last, ranges))


def _first_and_last(slots: str) -> tuple[int, int]:
    first, _, last = slots.partition("-")
    return int(first), int(last or first)
