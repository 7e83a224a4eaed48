"""How long a rank waits for a silent node.

A paused node and a busy one look alike for a while: both say nothing. They differ in what came
before. Where links or cores are saturated, silences grow longer and still end in an answer, and
the rank itself runs late. So the timeout follows the longest recent delay that proved harmless.
Timeouts themselves do not count, or one paused node would make the next one slow to notice.
"""

SHORTEST_TIMEOUT_S = 0.5
LONGEST_TIMEOUT_S = 1.5  # a completion is promised within 2 s of a fault
MARGIN = 8  # the timeout, in units of the longest harmless delay
HALF_LIFE_S = 3.0
CALM_S = 0.75  # the longest timeout, once other nodes have been answering on time for this long


class Patience:
    def __init__(self) -> None:
        self._delay_s = 0.0  # the longest harmless one, as of `_noted_s`
        self._noted_s = 0.0
        self._delayed_s = 0.0  # the last one that by itself would lengthen the timeout

    def note(self, delay_s: float, now: float) -> None:
        """Something came this much later than it should have, but it came."""
        self._delay_s = max(self._remembered_s(now), delay_s)
        self._noted_s = now
        if MARGIN * delay_s > SHORTEST_TIMEOUT_S:
            self._delayed_s = now

    def timeout_s(self, now: float, others_answer: bool) -> float:
        longest_s = (
            CALM_S if others_answer and now - self._delayed_s > CALM_S else LONGEST_TIMEOUT_S
        )
        return min(max(MARGIN * self._remembered_s(now), SHORTEST_TIMEOUT_S), longest_s)

    def _remembered_s(self, now: float) -> float:
        remembered_s: float = self._delay_s * 0.5 ** ((now - self._noted_s) / HALF_LIFE_S)
        return remembered_s
