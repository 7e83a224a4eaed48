"""Which server holds each hash slot. A wrong topology costs misses only: servers refuse what is
not theirs."""

from dataclasses import dataclass, field

from kvpact.backends.valkey.keys import HASH_SLOTS
from kvpact.wire.address import join_address, split_address


@dataclass(frozen=True)
class Topology:
    ranges: tuple[tuple[int, int, str], ...]  # first slot, last slot and server, in order
    clustered: bool = False
    replicas: tuple[str, ...] = ()
    migrating: bool = False  # the server that was asked
    myself: str = ""  # that server's name in its cluster
    # A bit for each hash slot, by the name of every server in the cluster.
    slots: dict[str, int] = field(default_factory=lambda: {"": (1 << HASH_SLOTS) - 1})

    @classmethod
    def of_one(cls, address: str) -> "Topology":
        return cls(((0, HASH_SLOTS - 1, address),))

    @classmethod
    def of_cluster(cls, cluster_nodes: str, asked: str) -> "Topology":
        """From the answer that the server at `asked` gave to CLUSTER NODES."""
        ranges, replicas, migrating = [], [], False
        myself, masks = "", {}
        for line in cluster_nodes.splitlines():
            name, endpoint, flags, _, _, _, _, _, *slots = line.split()
            host, _, port = endpoint.partition("@")[0].rpartition(":")
            address = join_address(host or split_address(asked)[0], int(port))
            masks[name] = 0
            if "myself" in flags.split(","):
                myself = name
            if "slave" in flags.split(","):
                replicas.append(address)
            for item in slots:
                if item.startswith("["):
                    migrating = True
                else:
                    first, _, last = item.partition("-")
                    ranges.append((int(first), int(last or first), address))
                    masks[name] |= (2 << int(last or first)) - (1 << int(first))
        return cls(tuple(sorted(ranges)), True, tuple(replicas), migrating, myself, masks)

    @property
    def servers(self) -> list[str]:
        return sorted({server for _, _, server in self.ranges})

    @property
    def unassigned(self) -> int:
        return HASH_SLOTS - sum(last + 1 - first for first, last, _ in self.ranges)

    def owners(self) -> list[str]:
        """By hash slot, if none is unassigned."""
        return [server for first, last, server in self.ranges for _ in range(first, last + 1)]
