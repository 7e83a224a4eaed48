"""A request's ids and positions, unpacked once for all the ranks that send them.

The callers share the lists, so nothing may change them.
"""

from array import array
from functools import lru_cache

from kvpact.keys.identity import ID_BYTES
from kvpact.net.links import ProtocolError
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import RECENT_BATCHES, shared_ids


@lru_cache(RECENT_BATCHES)
def unpack_ids(packed: bytes) -> list[bytes]:
    if len(packed) % ID_BYTES:
        raise ProtocolError("a block's id is cut short")
    return shared_ids(packed)


@lru_cache(RECENT_BATCHES)
def unpack_batch(positions: bytes, blocks: bytes, count: int) -> tuple[list[int], list[bytes]]:
    """Some of an offload's `count` blocks: their positions in it, and their ids."""
    ids = unpack_ids(blocks)
    if len(positions) != 2 * len(ids) or max(numbers := array("H", positions)) >= count:
        raise ProtocolError("positions that do not match their blocks")
    return numbers.tolist(), ids


def unpack_stamps(packed: bytes, count: int) -> "Numbers | None":
    """A stamp for each of `count` blocks, or None if the request has none."""
    if not packed:
        return None
    if len(packed) != 8 * count:
        raise ProtocolError("stamps that do not match their blocks")
    return array("Q", packed)
