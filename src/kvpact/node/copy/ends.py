"""What both ends of a copy use of their node."""

from typing import NamedTuple

from kvpact.memory import Region
from kvpact.net.links import Network
from kvpact.node.copy.shelf import Shelf
from kvpact.node.link.spare import SpareTurns
from kvpact.node.link.turns import Turns
from kvpact.node.quarantine.withholding import Quarantine
from kvpact.protocol.queries import NodeStats


class Way(NamedTuple):
    """One direction of the node's link."""

    spare: Turns
    urgent: Turns  # which the replicas use, and copies that a replica waits for

    @classmethod
    def beside(cls, replicas: Turns) -> "Way":
        return cls(SpareTurns(replicas), replicas)

    def turns(self, is_urgent: bool) -> Turns:
        return self.urgent if is_urgent else self.spare


class Ends(NamedTuple):
    network: Network
    process: bytes  # as in `NodeGreeting`
    region: Region
    shelf: Shelf
    quarantine: Quarantine
    stats: NodeStats
    inbound: Way
    outbound: Way
