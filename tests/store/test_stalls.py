from random import Random

import pytest

from kvpact.node.serve.stalls import Stalls
from kvpact.timing import TICK_S


@pytest.mark.parametrize("stopped_s", [0, 0.085, 0.3, 2])
def test_it_measures_the_time_stopped_to_within_a_tick_a_stop(stopped_s):
    rng, stalls, clock_s, stops = Random(1), Stalls(0), 0, 0
    while clock_s < 60:
        for stop_s in (0, 0, 0, stopped_s):
            clock_s += stop_s + rng.uniform(0, TICK_S)
            stalls.look(clock_s)
        stops += 1
    assert stops * (stopped_s - TICK_S) <= stalls.total_s <= stops * stopped_s
    assert stalls.share == pytest.approx(stalls.total_s / clock_s, abs=0.02)
    for _ in range(round(30 / TICK_S)):
        clock_s += TICK_S
        stalls.look(clock_s)
    assert stalls.share < 0.05
