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
    myself: str = ""  # the name in its cluster of the server that was asked
    # A bit for each hash slot, by the name of every server in the cluster.
    slots: dict[str, int] = field(default_factory=lambda: {"": (1 << HASH_SLOTS) - 1})
    addresses: dict[str, str] = field(default_factory=dict)  # by name
    heirs: dict[int, str] = field(default_factory=dict)  # of the slots that `myself` is migrating

    @classmethod
    def of_one(cls, address: str) -> "Topology":
        return cls(((0, HASH_SLOTS - 1, address),))

    @classmethod
    def of_cluster(cls, cluster_nodes: str, asked: str) -> "Topology":
        """From the answer that the server at `asked` gave to CLUSTER NODES."""
        ranges, replicas = [], []
        myself, masks, addresses, heirs = "", {}, {}, {}
        for line in cluster_nodes.splitlines():
            name, endpoint, flags, _, _, _, _, _, *slots = line.split()
            host, _, port = endpoint.partition("@")[0].rpartition(":")
            address = join_address(host or split_address(asked)[0], int(port))
            masks[name], addresses[name] = 0, address
            if "myself" in flags.split(","):
                myself = name
            if "slave" in flags.split(","):
                replicas.append(address)
            for item in slots:
                slot, leaving, heir = item.strip("[]").partition("->-")
                if leaving:
                    heirs[int(slot)] = heir
                elif not item.startswith("["):
                    first, _, last = item.partition("-")
                    ranges.append((int(first), int(last or first), address))
                    masks[name] |= (2 << int(last or first)) - (1 << int(first))
        return cls(tuple(sorted(ranges)), True, tuple(replicas), myself, masks, addresses, heirs)

    @property
    def servers(self) -> list[str]:
        return sorted({server for _, _, server in self.ranges})

    @property
    def unassigned(self) -> int:
        return HASH_SLOTS - sum(last + 1 - first for first, last, _ in self.ranges)

    def destination(self, slot: int) -> str | None:
        """The server that has a hash slot, or that the one asked is migrating it to."""
        if slot in self.heirs:
            return self.addresses.get(self.heirs[slot])
        return next((server for first, last, server in self.ranges if first <= slot <= last), None)

    def owners(self) -> list[str]:
        """By hash slot, if none is unassigned."""
        return [server for first, last, server in self.ranges for _ in range(first, last + 1)]
