"""How a server gets back the hash slots of an atomic migration that failed or was cancelled.

The source may have told the target to take over before it gave up, and Valkey does not record
whether it had. Then both own the slots until gossip settles it. So the source serves them again
only once the target concedes: it can no longer take over, and holds the source for their owner.
"""

from contextlib import suppress

from kvpact.backends.valkey.server import Server, ServerError
from kvpact.backends.valkey.topology import slot_mask

TARGET_TIMEOUT_S = 0.5
# An import in one of these states has ended, or has yet to ask for the slots, and a source that has
# given up grants no more requests. One with no state has not begun, or was lost in a restart.
CANNOT_TAKE_OVER = {
    *(b"", b"waiting-for-ack", b"receiving-snapshot", b"waiting-for-paused"),
    *(b"cleaning-up", b"failed", b"cancelled", b"success"),
}


def reclaim_slots(source: Server) -> None:
    for migration, target_name, ranges in source.call("failed_exports"):
        topology, name = source.topology(), target_name.decode()
        disputed = slot_mask(ranges.decode().split()) & topology.slots[topology.myself]
        with suppress(ServerError):  # a target that is silent may yet take over
            # One that the cluster has been told to forget is taken to have stopped.
            if address := topology.addresses.get(name):
                with Server(source.location, address, TARGET_TIMEOUT_S) as target:
                    if not concedes(target, name, migration, topology.myself, disputed):
                        continue
            source.call("reclaim", migration)


def concedes(target: Server, name: str, migration: bytes, source_name: str, slots: int) -> bool:
    target.load_library()
    if target.call("migration_state", migration) not in CANNOT_TAKE_OVER:
        return False
    seen = target.topology()  # only now, so that it shows any takeover
    return seen.myself == name and not slots & ~seen.slots.get(source_name, 0)
