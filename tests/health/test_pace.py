"""Which frames trickle, by the speeds of those that move at the same time."""

import pytest

from kvpact.health.pace import Pace, SlowFrames
from kvpact.timing import TICK_S, VERDICT_S


@pytest.mark.parametrize(
    ("rates", "trickles"),
    [
        ([40e3], True),
        ([5e3] * 8, True),
        ([40e3, 1e9, 10e6], True),
        ([150e3], False),
        ([5e3] * 384, False),
        ([20e3, 1.5e6], False),
    ],
)
def test_a_frame_trickles_if_all_the_slow_ones_together_do(rates, trickles):
    frames = SlowFrames()
    paces = [Pace(frames, 0, 0.0) for _ in rates]
    judged = []
    for tick in range(1, int(VERDICT_S / TICK_S)):
        now = tick * TICK_S
        pairs = zip(paces, rates, strict=True)
        judged.append([pace.trickles(int(rate * now), now) for pace, rate in pairs])
    assert any(first for first, *_ in judged) == trickles
