"""How nodes pass on new addresses while etcd is away. See `cluster/relocations.py`."""

from typing import NamedTuple

from kvpact.protocol.messages import Tagged


class Relocation(NamedTuple):
    date_s: float  # the latest counts
    name: str
    listed: str  # the node's address by the map
    address: str


class Relocate(Tagged, tag=126):
    """From a node. A `MapNews` has them in its record."""

    id: int
    relocations: list[Relocation]
