"""K907: a reader renews a write whose verdict has not reached its node."""

from unittest.mock import patch

import pytest
from simulated.test_absences import flood
from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact import Kind
from kvpact.node.index.index import Index
from simulation.retention import _call as call


@pytest.mark.parametrize(("late_s", "is_retained"), [(0.02, True), (3, False)])
@pytest.mark.parametrize("retain_s", [14, 3600])
def test_it_is_confirmed_only_if_the_verdict_comes_in_time(retain_s, late_s, is_retained):
    with store_of(1, capacity_blocks=40) as world:
        (node,), verdicts = world.nodes, []
        with patch.object(Index, "settle", lambda *said: verdicts.append(said)):
            stored = store_on(world, node, world.fresh_keys(4), retain_s=5)
            wait(world, 0.1)
        world.clock.after(late_s, lambda: Index.settle(*verdicts[0]))
        renewal = call(world, Kind.LOOKUP, stored.exact_keys, world.replicas[1], retain_s=retain_s)
        assert set(renewal.first.completion.retained) == {is_retained}
        wait(world, 8)
        flood(world, node)
        assert hits(world, stored) == 4 * is_retained
