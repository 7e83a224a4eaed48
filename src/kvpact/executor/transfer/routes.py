"""Which nodes are asked for a block, and in which order. Pure: no I/O and no clock.

A place's *route* is its earlier holders, the oldest first, and then its owner. A block moves only
forwards along it, and leaves a node only once the next has it. So whoever asks the nodes one after
another, in that order, cannot miss it.

A write takes the same route, and stays at the first node that does not answer MOVED. That node
decides by its own map, so all ranks write to the same node, whichever maps they have.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import compress, zip_longest

from kvpact.backends.base import Backend
from kvpact.backends.task import Task
from kvpact.executor.matching.answers import PartialReach
from kvpact.health.tracker import admits
from kvpact.keys.chains import owner
from kvpact.keys.identity import ID_BYTES
from kvpact.protocol.messages import HELD, PENDING, Reach

Shares = dict[str, tuple[int, int]]
"""Of reads and of offloads, for the nodes that are not sent all."""


def route(backend: Backend, place: int) -> Sequence[str]:
    maps = backend.maps
    holders = maps.holders(place) if maps and maps.is_moving else ()
    return (*holders, owner(backend.owners, place))


def first_nodes(backend: Backend, task: Task, shares: Shares) -> dict[str, Sequence[int]]:
    """The positions that each node is asked for first. A share may leave some out."""
    owners, offload = backend.owners, task.offload is not None
    if not owners:
        return {}
    if backend.maps and backend.maps.is_moving:
        return _first_nodes_while_moving(backend, task, shares)
    groups: dict[str, Sequence[int]] = {}
    if not task.stretches:
        lists, count = defaultdict[str, list[int]](list), len(owners)
        for position, place in enumerate(backend.places(task)):
            lists[owners[place % count]].append(position)
        for node, positions in lists.items():
            if share := shares.get(node):
                hashes = array("Q", task.ids)[::2]
                positions = [p for p in positions if admits(share[offload], hashes[p])]
            if positions:
                groups[node] = positions
    for place, start, stop in task.stretches:
        node = owner(owners, place)
        if (share := shares.get(node)) and not admits(share[offload], place):
            continue
        earlier = groups.get(node)
        if earlier is None:
            groups[node] = range(start, stop)
        elif isinstance(earlier, list):
            earlier += range(start, stop)
        else:
            groups[node] = [*earlier, *range(start, stop)]
    return groups


def is_admitted(nodes: Sequence[str], place: int, offload: bool, shares: Shares) -> bool:
    """Whether the route is taken at all. A read may find its block without the owner."""
    share = shares.get(nodes[-1])
    return share is None or admits(share[offload], place) or (len(nodes) > 1 and not offload)


def routes_of(backend: Backend, task: Task, positions: Iterable[int]) -> dict[int, Sequence[str]]:
    """By place."""
    return {place: route(backend, place) for place in {place_at(task, at) for at in positions}}


def is_outdated(backend: Backend, place: int, nodes: Sequence[str], map_version: int) -> bool:
    """Whether a block can have left that route since that map. Most maps change few routes."""
    if (maps := backend.maps) is None or maps.version == map_version:
        return False
    return owner(maps.since, place) > map_version or not set(route(backend, place)) <= set(nodes)


def place_at(task: Task, position: int) -> int:
    """In a store with a map, where an id begins with its place."""
    return int.from_bytes(task.ids[position * ID_BYTES : position * ID_BYTES + 4], "little")


def _first_nodes_while_moving(
    backend: Backend, task: Task, shares: Shares
) -> dict[str, Sequence[int]]:
    stretches = task.stretches or [
        (place, at, at + 1) for at, place in enumerate(backend.places(task))
    ]
    groups = defaultdict[str, list[int]](list)
    for place, start, stop in stretches:
        nodes = route(backend, place)
        if is_admitted(nodes, place, task.offload is not None, shares):
            groups[nodes[0]] += range(start, stop)
    return dict(groups)


def merge(reaches: Sequence[Reach | None]) -> Reach | None:
    """What a route's nodes say together. The last that answered speaks of the load."""
    if not (said := [reach for reach in reaches if reach]):
        return None
    stamps, last = dict[int, bytes](), said[-1]
    held = bytearray(len(last.held))
    for reach in said:
        numbers = compress(range(len(held)), map(HELD[0].__eq__, reach.held))
        stamps |= {at: reach.stamps[8 * n : 8 * n + 8] for n, at in enumerate(numbers)}
        for at in compress(range(len(held)), reach.held):
            held[at] = HELD[0] if at in stamps else PENDING[0]
    told = [reach.causes for reach in said if reach.causes is not None]
    is_partial = any(reach is None or isinstance(reach, PartialReach) for reach in reaches)
    return (PartialReach if is_partial else Reach)(
        last.id,
        bytes(held),
        forks=sorted({fork for reach in said for fork in reach.forks}),
        marks=sorted({mark for reach in said for mark in reach.marks}),
        shared=max(reach.shared for reach in said),
        viral=max(reach.viral for reach in said),
        retained=max(reach.retained for reach in said),
        paired=max(reach.paired for reach in said),
        remembered=any(reach.remembered for reach in said),
        offload_wait_s=last.offload_wait_s,
        reload_wait_s=last.reload_wait_s,
        pending=[tag for reach in said for tag in reach.pending],
        arriving=[tag for reach in said for tag in reach.arriving],
        restored=any(reach.restored for reach in said),
        on_disk=any(reach.on_disk for reach in said),
        jammed=any(reach.jammed for reach in said),
        causes=bytes(map(max, zip_longest(*told, fillvalue=0))) if told else None,
        lasts_s=min([reach.lasts_s for reach in said if reach.lasts_s is not None], default=None),
        capacity_blocks=last.capacity_blocks,
        stamps=b"".join(stamps[at] for at in sorted(stamps)),
    )
