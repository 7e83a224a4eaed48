"""Whether a frame of slices only trickles in. Its receiver judges that, be it a node or a rank.

Moving bytes are progress, and keep an operation and all its rivals waiting. So without a least
speed, a link that passes a few of them would do more harm than one that passes none.
"""

from kvpact.timing import NODE_SILENCE_S, STILL_S

LEAST_BYTES = 128 << 10  # in STILL_S, unless the frame ends sooner
TRICKLE = f"slices move at under {LEAST_BYTES / STILL_S / 1000:.0f} kB/s"


class Pace:
    """Of one link. A link that stands still is not judged here: its sender may be paused."""

    def __init__(self) -> None:
        self.due_bytes = 0  # the count that shows progress; the caller clears it for each frame
        self._received = 0
        self._moved_s = self._spent_s = 0.0

    def trickles(self, received: int, now: float) -> bool:
        """Call it now and then while a frame is arriving, with the link's count of bytes."""
        if received >= self.due_bytes:
            self.due_bytes, self._spent_s = received + LEAST_BYTES, 0.0
        elif received == self._received:
            return False
        else:
            self._spent_s += min(now - self._moved_s, NODE_SILENCE_S)
        self._received, self._moved_s = received, now
        return self._spent_s > STILL_S
