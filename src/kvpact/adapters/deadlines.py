"""How long the store is worth waiting for: about as long as recomputing would take."""

from typing import Annotated

import msgspec

Margin = Annotated[float, msgspec.Meta(gt=0, le=3600)]

DEFAULT_MARGIN_S = 0.05  # for the round trips, which even one block needs
MAX_RECOMPUTE_S = 10.0  # for a match, and for a reload until the engine's speed is known
MAX_KNOWN_RECOMPUTE_S = 3600.0  # no client waits longer
MATCH_SHARE = 0.25  # a match moves no bytes, and its reload is still to come
# The answer comes one agreement round after its deadline, with what the ranks had by then. Nobody
# waits longer than this for it, since an executor may be frozen.
ANSWER_S = 0.05


class Deadlines:
    def __init__(self, margin_s: float) -> None:
        self.seconds_per_token = MAX_RECOMPUTE_S
        self.is_speed_known = False  # or else it may be far above the truth
        self._margin_s = margin_s

    def for_match(self, tokens: int) -> float:
        return self._margin_s + MATCH_SHARE * min(tokens * self.seconds_per_token, MAX_RECOMPUTE_S)

    def for_reload(self, tokens: int) -> float:
        most_s = MAX_KNOWN_RECOMPUTE_S if self.is_speed_known else MAX_RECOMPUTE_S
        return self._margin_s + min(tokens * self.seconds_per_token, most_s)
