"""Blocks with two copies, in a simulated store whose nodes hand them over or lose a drive."""

import pytest

from kvpact.node.copy import pairs
from kvpact.node.copy.service import Copying
from kvpact.protocol.copies import AskOwed
from kvpact.timing import RECOVERY_S
from simulation.membership import simulate
from simulation.membership.stories import form

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", range(2))
def test_an_offload_follows_a_hit_that_is_handed_over_before_it_is_copied(monkeypatch, seed):
    """K581. Each order for a copy is held up, as on a busy node."""
    copy_to_second = Copying._copy_to_second

    def late(*arguments):
        yield 0.2
        yield from copy_to_second(*arguments)

    def story(world):
        world.racks, world.copies = 3, 2
        form(world, 5, durable=False)
        writer = world.replicas[0]
        for _ in range(3):
            world.finish(writer, world.traffic.write(writer, "plain"))
        monkeypatch.setattr(Copying, "_copy_to_second", late)
        world.drain(leaver := world.nodes[0])
        until_s = world.clock.now + 30
        while leaver.alive:
            assert world.finish(writer, world.traffic.write(writer, "rival"))
            assert world.clock.now < until_s

    simulate(seed, story=story)


def leave_on_a_drive(world):
    """Returns a node, and the writes that it has on its drive and not in memory."""
    world.racks, world.copies, world.has_drives = 3, 2, True
    node = form(world, 3, durable=False)[0]
    world.wait(6)
    held = set(node.writes())
    while node.index.published.evictor.evict(node.capacity_bytes, 0.0):
        pass
    assert held and not node.index.published.blocks
    return node, held


def test_a_read_of_a_block_that_is_damaged_on_a_drive_goes_on_to_the_other_copy(monkeypatch):
    """K551."""

    def story(world):
        node, held = leave_on_a_drive(world)
        monkeypatch.setattr(pairs.Pairs, "note", lambda *_: None)  # or reads would fill it too
        for _ in range(2000):
            node.directory.drives[0].rot()
        world.require_all_blocks()
        assert node.index.stats.disk_damaged
        world.wait(pairs.MENDING_GAP_S + 5)
        assert set(node.writes()) == held
        assert not node.node.context.copying.is_refilling

    simulate(0, story=story)


@pytest.mark.parametrize("tells", [True, False])
def test_a_node_that_outlives_its_drive_hides_no_block_and_is_filled_again(monkeypatch, tells):
    """K582. A partner that the node never asks must hear of the loss in an answer."""
    if not tells:
        monkeypatch.setattr(pairs, "AskOwed", lambda *fields: AskOwed(*fields[:4]))

    def story(world):
        node, held = leave_on_a_drive(world)
        node.directory.drives[0].fail(["read", "write", "sync"], 1e6)
        monkeypatch.setattr(pairs.Pairs, "note", lambda *_: None)  # or reads would fill it too
        reader = world.replicas[0]
        world.disturb()
        while "reads" not in node.node.context.tier.trouble:
            world.finish(reader, world.traffic.read_all(reader))
        world.wait(0.1)
        world.calm_from_s = 0
        world.require_all_blocks()
        world.wait(RECOVERY_S + 5)
        assert node.index.published.blocks == len(held)

    simulate(0, story=story)
