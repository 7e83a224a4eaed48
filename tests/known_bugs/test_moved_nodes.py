"""Blocks that miss after their node has moved. See the README."""

import pytest

from simulation.checks import Violation
from simulation.membership import World
from simulation.membership.stories import form


@pytest.mark.slow
@pytest.mark.xfail(reason="K882", strict=True, raises=pytest.RaisesExc(Violation, match="missed"))
def test_a_node_that_moves_while_etcd_is_down_is_found():
    with World(0) as world:
        node = form(world, 3, durable=True)[0]
        world.disturb(10)
        world.etcd.down_until_s = world.clock.now + 600
        node.kill()
        moved = world.start(node, world.new_host())
        world.wait(30)
        assert moved.serving
        world.require_all_blocks()
