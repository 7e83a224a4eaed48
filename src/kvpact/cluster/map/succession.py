"""A map's successions, as `keys/seconds.py` has them. Pure: no I/O and no clock."""

from kvpact.cluster.map.shares import capacities_of
from kvpact.cluster.map.storemap import StoreMap, names
from kvpact.keys.seconds import Succession, ring_of


def succession_of(current: StoreMap) -> Succession:
    """A node that is being drained is in none, so it hands over its second copies too."""
    drained = names(current.drained)
    staying = [m for m in current.members if m.name not in drained] or current.members
    capacities = capacities_of(staying)
    return ring_of(tuple(sorted((m.name, m.address, capacities[m.name]) for m in staying)))
