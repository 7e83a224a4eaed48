"""Keeps the blocks that kvpact 0.2 stored on a server.

A block counts only if it carries its hash slot's current label, which only the old Lua library
knows. One library cannot call another, and the old one has no request that returns a label. So it
is made to begin an empty write in each slot, and `upgrade.lua` reads the label from that write.
From then on both libraries serve the same blocks, so replicas can be upgraded one at a time.
"""

import os
import random
from collections.abc import Callable
from typing import Any

from kvpact.backends.valkey.keys import HASH_SLOTS, key_in_slot
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.topology import Topology

OLD_FUNCTION = b"kvpact_d9457a2ce3ec"
SLOTS_A_CALL = 256  # about 10 ms of the server's time


def inherit_blocks(ask: Callable[..., Any], topology: Topology) -> None:
    if not ask("FUNCTION", "LIST", "LIBRARYNAME", OLD_FUNCTION):
        return
    own = topology.slots[topology.myself] if topology.clustered else 1
    slots = [slot for slot in range(HASH_SLOTS) if own >> slot & 1]
    groups = [slots[at : at + SLOTS_A_CALL] for at in range(0, len(slots), SLOTS_A_CALL)]
    random.shuffle(groups)  # so that ranks which start together share the work
    for group in groups:
        lacks_label = ask("FCALL", FUNCTION, 0, "lacks_label", group[0])
        if lacks_label < 0:
            return
        if lacks_label:
            stamp = os.urandom(8).hex().encode()
            keys = b" ".join(key_in_slot(slot, stamp) for slot in group)
            ask("FCALL", OLD_FUNCTION, 0, "put", keys, stamp * len(group), 0, "upgrade")
            ask("FCALL", FUNCTION, 0, "inherit", keys, stamp)
