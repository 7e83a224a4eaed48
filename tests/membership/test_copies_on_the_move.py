"""Blocks with two copies, in a simulated store whose nodes hand them over or lose a drive."""

import pytest

from kvpact.executor.transfer.seconds import MOST_NEWCOMERS
from kvpact.node.copy import pairs
from kvpact.node.copy.service import Copying
from kvpact.node.index.index import Index
from kvpact.protocol.copies import AskOwed
from kvpact.timing import RECOVERY_S
from simulation.membership import replica, simulate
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


@pytest.mark.parametrize("verdict_comes", [True, False])
def test_a_leaver_hands_over_the_second_copies_of_a_running_offload(monkeypatch, verdict_comes):
    """K755. It owns none of that offload's blocks, so only those copies can hold it back."""

    def story(world):
        world.racks, world.copies, verdicts = 3, 2, []
        nodes, writer = [world.join() for _ in range(3)], world.replica()
        world.settle()
        with monkeypatch.context() as patch:
            patch.setattr(Index, "settle", lambda *verdict: verdicts.append(verdict))
            world.finish(writer, world.traffic.write(writer, "plain", 1))
            world.wait(0.5)
        (leaver,) = [n for n in nodes if n.index.stats.staged_writes and not n.index.unsettled()]
        world.drain(leaver)
        world.wait(8)
        for verdict in verdicts if verdict_comes else ():
            assert leaver.alive
            Index.settle(*verdict)
        world.until(lambda: not leaver.alive, 30, "recovery", "the drain has not ended")
        held = [n.index.published.blocks + n.index.stats.staged_writes for n in world.living()]
        assert held == [1, 1]

    simulate(0, story=story)


def test_a_block_counts_as_short_while_its_missing_copy_is_on_the_way():
    """K755."""

    def story(world):
        world.copies = 2
        one, other = form(world, 2, durable=True, replicas=1)
        world.wait(2)
        while other.index.published.evictor.evict(other.capacity_bytes, 0.0):
            pass
        other.node.copying.receiver._has_room = lambda: False
        one.index.published.touch([block for block, _ in one.writes()], 0.0)
        world.wait(1)
        assert one.node.stats().short_blocks == len(one.writes())

    simulate(0, story=story)


@pytest.mark.parametrize("leaver_is_damaged", [False, True])
def test_a_drain_keeps_the_sound_one_of_two_copies(leaver_is_damaged):
    """K796. No reader has met the damage yet, and the damaged node is the quicker."""

    def story(world):
        world.racks, world.copies = 3, 2
        damaged, sound, third = form(world, 3, durable=True, replicas=1)
        world.wait(2)
        memory = damaged.node.region.view
        memory[:] = bytes(len(memory))
        world.network.path_delays_s[sound.host, third.host] = 0.3
        world.drain(damaged if leaver_is_damaged else sound)
        world.settle(60)
        world.require_all_blocks()

    simulate(0, story=story)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("is_encrypted", [False, True])
def test_a_damaged_leaver_spoils_no_sound_copy(monkeypatch, is_encrypted, seed):
    """K809. The store has made up for it while it was dead."""
    monkeypatch.setattr(replica, "SLICE_BYTES", 4096)

    def story(world):
        world.racks, world.copies, world.is_encrypted = 3, 2, is_encrypted
        damaged, one, _ = form(world, 3, durable=True, replicas=1)
        world.disturb()
        damaged.kill()
        world.wait(2 * RECOVERY_S)
        memory = damaged.node.region.view
        memory[:] = bytes(len(memory))
        world.drain(damaged)
        again = world.start(damaged)
        world.until(lambda: not again.alive, 30, "recovery", "the drain has not ended")
        one.kill()
        world.settle(2 * RECOVERY_S)
        world.require_all_blocks()

    simulate(seed, story=story)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("lost_nodes", [1, 2], ids=["a node", "a rack"])
def test_newcomers_hide_no_last_copy_while_the_heirs_refill(monkeypatch, lost_nodes, seed):
    """K940. No node gets to offer its blocks, so the map lists no strays either."""

    def never(*_):
        while True:
            yield RECOVERY_S

    def story(world):
        world.racks, world.copies = 3, 2
        nodes, writer = form(world, 6, durable=True), world.replicas[0]
        for kind in ["plain", "chain"] * 8:
            world.finish(writer, world.traffic.write(writer, kind))
        world.wait(2)
        monkeypatch.setattr(pairs.Pairs, "_offer", never)
        world.disturb()
        for node in nodes[::3][:lost_nodes]:
            node.kill()
        is_evicted = lambda: len(world.map.absent) == lost_nodes  # noqa: E731
        world.until(is_evicted, 3 * RECOVERY_S, "recovery", "they are not evicted")
        for _ in range(MOST_NEWCOMERS):
            world.join(weight=2)
        world.wait(5)
        world.calm_from_s = 0
        world.require_all_blocks()

    simulate(seed, story=story)
