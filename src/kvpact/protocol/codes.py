"""What happened to one block, as the one byte that nodes, votes and verdicts carry.

Codes above `HIT` are negative. Where ranks differ the highest code wins, so any no beats every
yes, and a cause beats its consequences.
"""

from collections.abc import Callable
from typing import Final

STAGED: Final = 1  # the node holds this rank's slice, but not yet the whole write
STORED: Final = 2
HIT: Final = 3
ABSENT: Final = 4
RIVAL_WRITE: Final = 5
INCOMPLETE_WRITE: Final = 6
STORE_FULL: Final = 7
RETIRED: Final = 8
NODE_UNHEALTHY: Final = 9
CHECKSUM: Final = 10
PEER_LATE: Final = 11
PEER_SKIPPED: Final = 12
PEER_REFUSED: Final = 13
PEER_MISMATCH: Final = 14
CANCELLED: Final = 15
REPLICA_INCOMPLETE: Final = 16
EXECUTOR_DOWN: Final = 17
UNDECIDED: Final = 18
REFUSED: Final = 19
OVERLOADED: Final = 20  # a node shed the operation before its bytes moved
DEADLINE: Final = 21  # the caller's deadline came first, so no node or peer is to blame
WITHDRAWN: Final = 22  # within an executor only: a write that was `stored` is to be revoked
REPEATED: Final = 23  # among executors only: all are to begin the offload again (`repeats.py`)
MOVED: Final = 24  # from a node to an executor only: by the node's map, the block belongs elsewhere
UNSUPPORTED: Final = 25  # the call has terms that the store cannot keep, or not before its upgrade
WRONG_KEY: Final = 26  # a slice is whole, but encrypted by a key that the reader lacks
NO_SECOND_COPY: Final = 27  # two were asked for, and no node in another rack has taken one
OUTLASTS: Final = 28  # the write that was found ends later than the call's `expire_s`
CLOCK: Final = 29  # the machines' dates disagree, so no expiry can be given


def any_yes(codes: bytes | bytearray) -> bool:
    return codes[0] <= HIT or min(codes) <= HIT


whole: Callable[[int], bytes] = [bytes((code,)) for code in range(256)].__getitem__
"""A code as one byte. A vote or verdict of one negative byte applies to all its blocks."""
