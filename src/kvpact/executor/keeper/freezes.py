"""Tells a frozen process from one that is busy, short of a core, or paused with its watcher."""

import re
import time
from pathlib import Path

from kvpact.ipc.channel import HEARTBEAT_NS, Channel
from kvpact.timing import SUSPECT_S, TICK_S

# Together they are SUSPECT_S, which leaves a successor as much again to end the open calls.
LATE_BEAT_S = STILL_S = SUSPECT_S / 2

_SIGNS = re.compile(rb"^(?:State|\w+_ctxt_switches):\s*(\w+)", re.MULTILINE)


class FreezeWatch:
    """A process is frozen if the executor's heartbeat is late, and it then neither runs nor wants
    to for STILL_S. Only time in which the watcher runs counts."""

    def __init__(self, pid: int, channel: Channel) -> None:
        self.wait_s = 0.0  # until `is_frozen` is next worth asking
        self._status, self._words = Path(f"/proc/{pid}/status"), channel.words
        self._began_s = self._looked_s = time.monotonic()
        self._still_s = 0.0
        self._signs: list[bytes] | None = None

    def is_frozen(self) -> bool:
        now = time.monotonic()
        late_at_s = max(self._words[HEARTBEAT_NS] / 1e9, self._began_s) + LATE_BEAT_S
        self.wait_s = max(late_at_s - now, TICK_S)
        before, self._signs = self._signs, None if now < late_at_s else self._read_signs()
        if self._signs is None or self._signs != before or b"R" in self._signs:
            self._still_s = 0.0
        else:
            self._still_s += min(now - self._looked_s, 2 * TICK_S)
        self._looked_s = now
        return self._still_s >= STILL_S

    def _read_signs(self) -> list[bytes]:
        """Its state, and how often it has left a core. A thread that waits for the GIL wakes every
        few milliseconds, so the main thread speaks for all."""
        try:
            return _SIGNS.findall(self._status.read_bytes())
        except OSError:  # a keeper has died, and left its executor behind
            return []
