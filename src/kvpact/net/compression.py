"""Whether to code a frame that would shrink.

Coding always saves links and the store's memory, and always costs this process's cores. So the
choice needs no word from the store: code unless cores are short. See journal/compression.md.
"""

import os
from collections.abc import Callable

# "on" saves the most memory and link time. It is not the default, since it slows an executor that
# is short of cores. Choose it where links are the limit. See journal/compression.md.
MODES = ("auto", "on", "off")
REVIEW_S = 0.25
# Cores are short if the threads wait for one this long for each second that they run,
WAITING_SHARE = 0.5
# or if they run this much of the time that they could.
BUSY_SHARE = 0.75
# So much is coded even then. It takes about a tenth of a core, which would cure no shortage.
LEAST_BYTES_PER_S = 400e6


def compression_mode() -> str:
    mode = os.environ.get("KVPACT_COMPRESSION", "").strip().lower() or "auto"
    if mode not in MODES:
        raise ValueError(f"KVPACT_COMPRESSION is auto, on or off, not {mode!r:.40}")
    return mode


class Allowance:
    """The plain bytes that may be coded each second: half of what was, after a shortage of cores,
    and otherwise twice as many as before."""

    def __init__(
        self, read_use: Callable[[], tuple[float, float]], cores: int, now_s: float
    ) -> None:
        """`read_use` gives the seconds that the process has run, and has waited for a core.
        `cores` is how many it can code on at once."""
        self._read_use, self._cores = read_use, cores
        self._use, self._reviewed_s = read_use(), now_s
        self._bytes_per_s = self._left_bytes = float("inf")
        self._coded_bytes = 0  # since the review

    def take(self, size: int, now_s: float) -> bool:
        if now_s - self._reviewed_s >= REVIEW_S:
            self._review(now_s)
        if self._left_bytes <= 0:
            return False
        self._left_bytes -= size
        self._coded_bytes += size
        return True

    def _review(self, now_s: float) -> None:
        use, took_s = self._read_use(), now_s - self._reviewed_s
        ran_s, waited_s = use[0] - self._use[0], use[1] - self._use[1]
        if waited_s > WAITING_SHARE * ran_s or ran_s > BUSY_SHARE * self._cores * took_s:
            self._bytes_per_s = max(self._coded_bytes / took_s / 2, LEAST_BYTES_PER_S)
        else:
            self._bytes_per_s *= 2
        self._left_bytes = self._bytes_per_s * REVIEW_S
        self._use, self._reviewed_s, self._coded_bytes = use, now_s, 0
