"""How fast this engine works, and so how long the store is worth waiting for."""

import time
from collections import deque

from kvpact.adapters.deadlines import Deadlines

PREFILL_TOKENS = 256  # a smaller step takes about as long, so it tells little of a long prompt


class Pace(Deadlines):
    """Times each step from its plan to its report.

    That includes any wait behind an earlier step, and a small batch is slow by the token. So the
    best speed seen is never above the true one, and a deadline errs on the side of waiting.
    """

    def __init__(self, margin_s: float) -> None:
        super().__init__(margin_s)
        self._running: deque[tuple[int, float, int]] = deque()  # a step, its start and its tokens

    def note_plan(self, step: int, tokens: int) -> None:
        self._running.append((step, time.monotonic(), tokens))

    def note_report(self, step: int) -> None:
        while self._running and self._running[0][0] <= step:
            _, planned_at, tokens = self._running.popleft()
            step_s = time.monotonic() - planned_at
            if tokens:
                self.seconds_per_token = min(self.seconds_per_token, step_s / tokens)
                self.is_speed_known |= tokens >= PREFILL_TOKENS
