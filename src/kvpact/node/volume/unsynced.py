"""A data directory that was in use when its machine last went down, or when it was copied.

Its files are mapped, and reach a disk or a copy in any order. So a whole ledger may be older or
newer than the blocks. It would confirm offloads whose bytes are gone, and shield an erased tenant's
bytes from the wipe. One rule: a ledger counts only if it was synced with the blocks, or was last
used with those very files in this boot. Any other keeps only the blocks that match their sums.
"""

import os
from array import array

from kvpact.node.memory.arena import Arena
from kvpact.node.memory.segment import Segment
from kvpact.node.memory.soundness import is_surely_sound
from kvpact.node.volume.ledger import Ledger
from kvpact.node.volume.resizing import read_all

USE = "use"  # the note that names the boot and the anchor. A clean stop removes it
ANCHOR = "anchor"  # an empty note that nothing else touches, so that a copy shows in its status


def drop_unsound(ledger: Ledger, blocks_fd: int, capacity_bytes: int) -> int:
    """Returns how many it has dropped. The ledger must be loaded anew afterwards."""
    arena, dropped = Arena(capacity_bytes), 0
    for _, segment in read_all(ledger, arena):
        unsound = [
            at for at in range(segment.count) if not _is_sound(segment, at, arena, blocks_fd)
        ]
        ledger.remove(array("Q", [segment.entries[at] for at in unsound]))
        dropped += len(unsound)
    return dropped


def _is_sound(segment: Segment, at: int, arena: Arena, blocks_fd: int) -> bool:
    (size,) = segment.stored_sizes(at, at + 1)
    extents = arena.slices([segment.starts[at]], 0, size)
    try:  # a bad sector under a mapping would end the process
        data = b"".join([os.pread(blocks_fd, length, offset) for offset, length in extents])
    except OSError:
        return False
    return len(data) == size and is_surely_sound(segment, at, memoryview(data), [(0, size)])
