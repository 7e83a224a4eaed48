"""A handover loses no block while the giver's or the taker's drive is briefly behind."""

from random import Random

import pytest
from disk.tiers import Rig
from indexes import run_of
from store.sides import Side, giving_all_to

from kvpact.timing import COMMIT_S, TICK_S


@pytest.mark.parametrize("behind", ["the giver is opening it", "the taker is writing to it"])
def test_no_block_is_lost_while_a_drive_takes_a_second(behind):
    rng, old, new = Random(0), Rig(256, 8 << 20), Rig(256, 8 << 20)
    chains = [run_of(rng, 16) for _ in range(48)]
    for chain in chains:
        old.store(chain)
    old.settle(COMMIT_S)
    (old if "giver" in behind else new).hung = {0}
    old.restart()
    giver, taker = Side("a", rig=old), Side("b", rig=new)
    for side in (giver, taker):
        side.follow(giving_all_to("b"))
    while not giver.giver.is_idle:
        assert new.now < 600
        giver.step(taker)
        for rig in (old, new):
            rig.settle(0.002 if new.now < 1 else TICK_S)
            rig.hung = rig.hung if new.now < 1 else set()
    assert all(all(new.reload(chain)) for chain in chains)
