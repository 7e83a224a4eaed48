"""A map's successions, as `keys/seconds.py` has them. Pure: no I/O and no clock."""

from kvpact.cluster.map.storemap import StoreMap, names
from kvpact.keys.seconds import Succession, ring_of


def succession_of(current: StoreMap, with_draining: bool = False) -> Succession:
    """A node that is being drained is in none, so it hands over its second copies too. Until it
    has, readers must also follow those `with_draining`."""
    drained = names(() if with_draining else current.drained)
    staying = [m for m in current.members if m.name not in drained] or current.members
    return ring_of(tuple(sorted((m.name, m.address, m.capacity_bytes) for m in staying)))
