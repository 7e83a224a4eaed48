"""Where a banned block can still be served. See docs/known-issues.md."""

import pytest

from simulation.checks import Violation
from simulation.membership import World
from simulation.membership.stories import form


@pytest.mark.slow
@pytest.mark.xfail(reason="K867", strict=True, raises=pytest.RaisesExc(Violation, match="serve"))
def test_a_node_that_was_given_up_on_serves_no_rank_that_is_cut_off_with_it():
    with World(0) as world:
        node, *others = form(world, 3, durable=True, replicas=1)
        world.disturb()
        world.cut(node, 60)
        world.part([node.host], ["operator"], 60)
        world.part(world.rank_hosts(), [other.host for other in others], 60)
        world.until(lambda: world.map.absent, 20, "recovery", "it is not evicted")
        world.drain(node)
        world.edit(lambda draft: draft.forget(node.name))
        assert world.retire(world.replicas[0].generation)
        world.finish(world.replicas[0], world.traffic.read_all(world.replicas[0]))
