"""A handover loses no block while the giver's or the taker's drive is briefly behind."""

from random import Random
from types import SimpleNamespace

import pytest
from disk.tiers import Rig
from indexes import run_of
from store.test_shelf import VOLUMES, giving_all_to

from kvpact.cluster.errands import Question
from kvpact.cluster.node.handover import Giver, Ranges, Taker
from kvpact.node.copy.shelf import Shelf
from kvpact.timing import COMMIT_S, TICK_S


def side_of(rig, number):
    """Its ranges, its shelf and its clock."""
    node = SimpleNamespace(index=rig.index, loop=rig, context=rig, clock=lambda: rig.now)
    node.region = SimpleNamespace(view=rig.memory)
    (ranges := Ranges(VOLUMES[number])).follow(giving_all_to("b"))
    return ranges, Shelf(node), node.clock


@pytest.mark.parametrize("behind", ["the giver is opening it", "the taker is writing to it"])
def test_no_block_is_lost_while_a_drive_takes_a_second(behind):
    rng, old, new = Random(0), Rig(256, 8 << 20), Rig(256, 8 << 20)
    chains = [run_of(rng, 16) for _ in range(48)]
    for chain in chains:
        old.store(chain)
    old.settle(COMMIT_S)
    (old if "giver" in behind else new).hung = {0}
    old.restart()
    giver, taker = Giver("a", *side_of(old, 0)), Taker(*side_of(new, 1))
    errand, reply = giver.run(), None
    while not giver.is_idle:
        assert new.now < 600
        step = errand.send(reply)
        reply = taker.answer(giver, step.request) if isinstance(step, Question) else None
        for rig in (old, new):
            rig.settle(0.002 if new.now < 1 else TICK_S)
            rig.hung = rig.hung if new.now < 1 else set()
    assert all(all(new.reload(chain)) for chain in chains)
