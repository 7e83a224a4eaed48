"""Keeps a store from going on without the knowledge of any of its members. Pure.

If newcomers took over from all members unnoticed, a backup of etcd and those members would look
just like a store that had only been restarted, and would serve replaced writes. A roll call needs
every member's memory, so one member that knows better, or that can never answer again, is enough.

So a map with closed ranges names its *elders*: the members that had open ranges before. Another
node gets plain keys only once an elder has saved that map. When the last elders are evicted or
replaced, the map names them as *departed*, and plain keys wait until one of them is back, or is
known to be gone for good. Placed keys do not wait.
"""

from collections.abc import Collection, Iterable
from random import Random

from msgspec import structs

from kvpact.membership import storemap
from kvpact.membership.registry import MAP, Change, NodeRecord, Snapshot
from kvpact.membership.storemap import Departed, StoreMap


def carry_elders(
    snapshot: Snapshot, new: StoreMap, leavers: Collection[str], heir: NodeRecord | None = None
) -> StoreMap:
    """For a map that takes the ranges of `leavers`. `heir` is the next record of the only one."""
    old = snapshot.map
    assert old
    elders, departed = old.elders, old.departed
    if snapshot.handed_over or elders is None:
        elders, departed = old.owning, ()
    leaving = [_departed(node, snapshot.records.get(node)) for node in elders if node in leavers]
    if heir:
        leaving = [node for node in leaving if node.arena_id != heir.arena_id]
    records = [*snapshot.records.values(), *filter(None, [heir])]
    if any(_is_gone(node, snapshot, records) for node in (*leaving, *departed)):
        return structs.replace(new, elders=new.nodes, departed=())
    left = {node.address for node in leaving}
    elders = tuple(node for node in elders if node not in left)
    return structs.replace(new, elders=elders, departed=() if elders else departed or (*leaving,))


def is_witnessed(snapshot: Snapshot) -> bool:
    """Whether the closed ranges may open, as far as this is concerned."""
    current = snapshot.map
    assert current
    if current.elders is None or set(current.elders).issuperset(current.owning):
        return True
    latest = max(current.handover, current.seized)
    aware = {n: r for n, r in snapshot.records.items() if r.has_saved and r.applied >= latest}
    arenas = {record.arena_id for record in aware.values()}
    return not aware.keys().isdisjoint(current.elders) or any(
        node.arena_id in arenas or _is_gone(node, snapshot, snapshot.records.values())
        for node in current.departed
    )


def awaited(snapshot: Snapshot) -> list[str]:
    """The addresses of the departed, if plain keys wait for one of them."""
    if snapshot.map is None or snapshot.handed_over:
        return []
    return [node.address for node in snapshot.map.departed]


def explain_wait(departed: list[str]) -> str:
    return (
        "plain keys wait, since all earlier nodes were replaced without their knowledge. Start one "
        f"of them again, or run `kvpact drain {departed[0]} --gone` if that will never run again"
    )


def give_up_on_departed(snapshot: Snapshot, rng: Random) -> Change:
    """On the operator's word that one of them is gone for good."""
    old = snapshot.map
    assert old
    new = structs.replace(storemap.next_version(old, rng), elders=old.nodes, departed=())
    return Change(snapshot.unchanged(MAP), {MAP: storemap.encode_map(new)})


def _departed(address: str, record: NodeRecord | None) -> Departed:
    if record is None:
        return Departed(address, "unknown", "unknown", "", True, False)
    where = record.socket_id, record.arena_id, record.shm_id
    return Departed(address, *where, record.keeps_blocks, record.away_s > 0)


def _is_gone(node: Departed, snapshot: Snapshot, records: Iterable[NodeRecord]) -> bool:
    """Whether it can never answer a roll call with the memory that it had."""
    if node.address in snapshot.gone:
        return True
    return (node.stopped and not node.keeps_blocks) or any(_ends(r, node) for r in records)


def _ends(later: NodeRecord, node: Departed) -> bool:
    """A process at its socket proves that it has ended, and revokes its directory's witness if it
    has the same /dev/shm. After a reboot the socket is another, but its note is still there."""
    cannot_resume = not node.keeps_blocks or node.shm_id in ("", later.shm_id)
    has_its_place = later.socket_id == node.socket_id and cannot_resume
    has_its_note = later.follows == node.arena_id != ""
    return later.arena_id != node.arena_id and (has_its_place or has_its_note)
