"""How fast this engine works, and so how long the store is worth waiting for."""

import time
from collections import deque

from kvpact.adapters.deadlines import MAX_KNOWN_RECOMPUTE_S, Deadlines

PREFILL_TOKENS = 256  # a smaller step takes about as long, so it tells little of a long prompt
FIRST_DEPTH = 1024  # tokens that come before. With fewer, attention adds little


class Pace(Deadlines):
    """Times each step from its plan to its report.

    That includes any wait behind an earlier step, and a small batch is slow by the token. So the
    best speed seen is never above the true one, and a deadline errs on the side of waiting.

    A token costs more the more tokens it attends to. So prefills deep in a prompt have speeds of
    their own, one for each power of two.
    """

    def __init__(self, margin_s: float) -> None:
        super().__init__(margin_s)
        # A step, its start, its tokens and their depth.
        self._running: deque[tuple[int, float, int, int]] = deque()
        self._by_depth: dict[int, float] = {}  # seconds a token, from that depth on

    def note_plan(self, step: int, tokens: int, depth: int = 0) -> None:
        """`depth` is where in its prompt the step's prefill begins, if it has one."""
        self._running.append((step, time.monotonic(), tokens, depth))

    def note_report(self, step: int) -> None:
        while self._running and self._running[0][0] <= step:
            _, planned_at, tokens, depth = self._running.popleft()
            step_s = time.monotonic() - planned_at
            if tokens:
                self.seconds_per_token = min(self.seconds_per_token, each_s := step_s / tokens)
                self.is_speed_known |= tokens >= PREFILL_TOKENS
                if depth >= FIRST_DEPTH:
                    depth = 1 << (depth.bit_length() - 1)
                    self._by_depth[depth] = min(self._by_depth.get(depth, each_s), each_s)

    def for_reload(self, tokens: int) -> float:
        extra_s, each_s = 0.0, self.seconds_per_token
        for depth, deeper_s in sorted(self._by_depth.items()):
            extra_s += max(tokens - depth, 0) * (deeper_s - each_s)
            each_s = deeper_s
        return super().for_reload(tokens) + min(extra_s, MAX_KNOWN_RECOMPUTE_S)
