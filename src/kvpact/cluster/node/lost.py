"""Nodes that one map knew, and that a later one has lost. Pure.

A node with a directory leaves the members only for the absent or the drained. But a restored etcd
may number an old map beyond the latest. Whoever gives up the latest for that one enters the nodes
that it lacks as absent, or bans would pass over them.
"""

from kvpact.cluster.map.storemap import StoreMap, Volume, names


def lost_nodes(
    earlier: StoreMap | None, current: StoreMap, lost_before: tuple[Volume, ...]
) -> tuple[Volume, ...]:
    if not earlier or earlier.id.origin != current.id.origin:
        return ()
    known = names((*current.members, *current.absent, *current.drained))
    lost = {
        each.name: each
        for each in (*lost_before, *earlier.absent, *earlier.members)
        # One that goes by its address is renamed when its directory gets an id.
        if each.name not in known and each.has_directory and each.name != each.address
    }
    return tuple(lost.values())
