"""Blocks that miss after their node has moved. See the README."""

import pytest

from simulation.checks import Violation
from simulation.membership import World
from simulation.membership.stories import form


@pytest.mark.slow
@pytest.mark.xfail(reason="K882", strict=True, raises=pytest.RaisesExc(Violation, match="missed"))
def test_nodes_that_swap_addresses_while_etcd_is_down_are_found():
    with World(0) as world:
        node, other, _ = form(world, 3, durable=True)
        world.disturb(10)
        world.etcd.down_until_s = world.clock.now + 600
        node.kill(), other.kill()
        moved, _ = world.start(node, other.host), world.start(other, node.host)
        world.wait(30)
        assert moved.serving
        world.require_all_blocks()
