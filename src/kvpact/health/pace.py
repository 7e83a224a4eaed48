"""Whether a frame of slices only trickles.

Moving bytes are progress, and keep an operation and all its rivals waiting. So without a least
speed, a link that passes a few of them would do more harm than one that passes none.

A connection's own speed does not show its link's, since any number of others may share that link.
Their frames are then slow too. So all slow frames are judged together: a replica's, on all its
ranks and nodes, or those that arrive at a node. Fast frames prove nothing of a slow one's link.
"""

from typing import Annotated

from msgspec import Meta

from kvpact.health.tracker import HealthMessage
from kvpact.timing import HEARTBEAT_S, NODE_SILENCE_S, PEERS_WORD_S, STILL_S

LEAST_BYTES = 128 << 10  # in STILL_S, unless the frame ends sooner
FAST_RATE = 32 * LEAST_BYTES / STILL_S  # connections that share a link are never so far apart
TRICKLE = f"slices move at under {LEAST_BYTES / STILL_S / 1000:.0f} kB/s"
ONE_SILENT = f"no answer on one connection for {NODE_SILENCE_S + PEERS_WORD_S:g} s"


class Crawled(HealthMessage, tag=23):
    """From each rank to all others while any has slow frames: what its own have moved since it
    last said so."""

    size_bytes: Annotated[int, Meta(ge=0, le=1 << 48)]
    nodes: list[str]  # that it has heard from meanwhile


class SlowFrames:
    """Counts what those frames have moved that are judged together."""

    def __init__(self) -> None:
        self.moved_bytes = 0
        self.untold_bytes = 0  # of this process's own, which its peers have yet to hear of


class Pace:
    """Of one frame. A frame that stands still is not judged here: its sender may be paused."""

    def __init__(self, others: SlowFrames, count: int, now: float) -> None:
        """`count` is of the bytes that have arrived on its connection."""
        self._all = others
        self._first_count = self._count = count
        self._began_s = self._moved_s = now
        self._uncounted_bytes = 0  # its own, while it was not slow
        self._due_bytes, self._spent_s = others.moved_bytes + LEAST_BYTES, 0.0

    def trickles(self, count: int, now: float) -> bool:
        if moved_bytes := count - self._count:
            age_s = now - self._began_s
            if age_s >= HEARTBEAT_S and count - self._first_count < FAST_RATE * age_s:
                self._all.moved_bytes += moved_bytes
                self._all.untold_bytes += moved_bytes
            else:
                self._uncounted_bytes += moved_bytes
            self._spent_s += min(now - self._moved_s, NODE_SILENCE_S)
            self._count, self._moved_s = count, now
        if (total_bytes := self._all.moved_bytes + self._uncounted_bytes) >= self._due_bytes:
            self._due_bytes, self._spent_s = total_bytes + LEAST_BYTES, 0.0
        return self._spent_s > STILL_S
