"""Slices that a proxy delivers late, after they were repeated, stored and then evicted."""

from functools import partial

import pytest
from planted import assert_caught

from kvpact import Kind
from kvpact.executor.transfer.transfers import WINS_BEFORE_OFFERS
from kvpact.protocol.messages import Release
from simulation import bugs
from simulation.clock import Clock
from simulation.ending import conclude
from simulation.faults import Faults
from simulation.scenarios import simulate
from simulation.world import Setup, running


def late_slices(clock, ranks):
    with running(clock, Setup(ranks, replicas=2, capacity_blocks=4)) as world:
        (writer, other), faults, keys = world.replicas, Faults(world), world.fresh_keys(2)
        world.wait_healthy()
        for key in world.fresh_keys(WINS_BEFORE_OFFERS + 1):  # then slices go with their claim
            world.store_chain(writer, [key])
        keys = world.match(writer, keys).first.completion.keys
        clock.run(clock.now + 2)  # a rank repeats what it sent on a link that had been idle
        faults.strike("strand_link", writer.ranks[0], 3)
        world.finish(world.run(writer, Kind.OFFLOAD, keys))
        for key in world.fresh_keys(12):
            world.store_plain(other, [key])
        clock.run(clock.now + 5)
        faults.disarm()
        again = world.store_plain(other, keys)
        world.checks.require(again.ok, "saved means readable", "late slices hold a block", again)
        return conclude(world)


run = partial(simulate, scenario=late_slices, seal_ambushes=0)


@pytest.mark.parametrize("seed", range(10))
def test_late_slices_keep_nobody_from_writing_the_block_again(seed):
    assert run(seed, ranks=1 + seed % 3).counts["faults"]


def test_they_do_if_a_node_obeys_old_links():
    assert_caught(bugs.old_links_are_obeyed, "saved means readable", partial(run, ranks=1), 5)


def test_a_link_that_was_cut_as_a_reload_ended_works_once_it_has_healed():
    """Nothing answers a reload's receipt, and TCP would next repeat it 12.6 s after the cut."""
    setup = Setup(ranks=1, slice_sizes=(256 << 10,), backs_off=True)
    with running(Clock(0), setup) as world:
        world.wait_healthy()
        [replica], [node], keys = world.replicas, world.nodes, world.fresh_keys(1)
        world.store_plain(replica, keys)

        def cut_at_receipt(link, frame):
            if frame.tag == Release.__struct_config__.tag:
                world.network.spy = None
                world.network.cut(replica.ranks[0].name, node.name, 6.5)

        world.network.spy = cut_at_receipt
        assert world.finish(world.start(replica, Kind.RELOAD, keys)).ok
        assert world.network.spy is None
        world.clock.run(world.clock.now + 9.5)
        assert world.finish(world.start(replica, Kind.RELOAD, keys)).ok
