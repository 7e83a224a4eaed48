"""Returns the hash slots of a failed migration to their server. `reclaim.lua` has the rules."""

from contextlib import suppress

from kvpact.backends.valkey.bequests import TIMEOUT_S
from kvpact.backends.valkey.server import Server, ServerError


def reclaim_slots(source: Server) -> None:
    for migration, target_name, slots in source.call("failed_exports"):
        topology = source.topology()
        with suppress(ServerError):  # a target that is silent may yet take over
            # One that the cluster has been told to forget is taken to have stopped.
            if address := topology.addresses.get(target_name.decode()):
                with Server(source.location, address, TIMEOUT_S) as target:
                    target.load_library()
                    if not target.call("concede", target_name, migration, topology.myself, slots):
                        continue
            source.call("reclaim", migration)
