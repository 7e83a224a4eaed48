"""K638: an executor tells a node how long it was away, wherever and however late it returns."""

import pytest

from kvpact.timing import EXPIRY_S
from simulation.membership import World
from simulation.membership.stories import form


@pytest.mark.parametrize("away_s", [1, 6 * EXPIRY_S], ids=["a member", "evicted"])
@pytest.mark.parametrize("where", ["same", "new", "swapped"])
def test_a_node_hears_what_its_own_clock_has_passed(where, away_s):
    with World(0) as world:
        node, other, _ = form(world, 3, durable=True, replicas=1)
        lead_s = node.node.clock() - world.clock.now
        # Nodes' clocks here are their uptimes, which the replica's date must have passed.
        world.network.ahead_s.update(dict.fromkeys(world.rank_hosts(), 10_000))
        node.kill()
        if where == "swapped":
            other.kill()
        world.wait(away_s)
        if where == "swapped":
            world.start(other, node.host)
        host = {"same": node.host, "new": world.new_host(), "swapped": other.host}[where]
        errors_s = []
        world.start(node, host).node.catch_up = lambda passed_s: errors_s.append(
            passed_s - world.clock.now - lead_s
        )
        world.settle()
        world.require_all_blocks()
        assert errors_s and -0.1 < errors_s[0] <= 0, errors_s
