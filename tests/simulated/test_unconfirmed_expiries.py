"""Calls that fail for a node or a drive that is away, since confirming them would be false."""

from unittest.mock import patch

from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact import Kind, Verdict
from kvpact.node.disk.tier import Tier
from kvpact.protocol.lives import Lives
from kvpact.timing import RECOVERY_S
from simulation.faults import Faults
from simulation.places import moved_to
from simulation.retention import _call as call
from simulation.revocations import _restart_ranks as restart_ranks


def is_served_after_a_hit(first_s, earlier_s):
    """Each replica reaches one node. The tenant's blocks with `earlier_s` have all gone."""
    with store_of(2) as world:
        chain, (own, away), (writer, other) = world.fresh_keys(4), world.nodes, world.replicas
        assert all(store_on(world, own, world.fresh_keys(1), expire_s=earlier_s).ok)
        match = call(world, Kind.MATCH, chain)
        wait(world, 3 * earlier_s)
        for replica, node in (writer, away), (other, own):
            for rank in replica.ranks:
                world.network.cut(rank.name, node.name, 100)
                world.network.cut(node.name, rank.name, 100)
        wait(world, RECOVERY_S)
        keys = moved_to(away, match.first.completion.keys, match)
        first = call(world, Kind.OFFLOAD, keys, other, expire_s=first_s).first.completion
        assert all(first.ok) and all(store_on(world, own, chain, expire_s=10).ok)
        verdicts = store_on(world, own, chain, expire_s=10).verdicts
        wait(world, 11)
        return Verdict.HIT in verdicts and hits(world, first) > 0


def test_a_life_that_lapsed_would_confirm_a_hit_falsely():
    """K810 and K627. A replica that is cut off may use that life again."""
    assert not is_served_after_a_hit(first_s=40, earlier_s=40)
    with patch.object(Lives, "exceed", return_value=False):
        assert is_served_after_a_hit(first_s=40, earlier_s=40)


def is_served_from_a_drive_that_was_sick():
    with store_of(1, drives=1) as world:
        chain, [node], faults = world.fresh_keys(4), world.nodes, Faults(world)
        first = store_on(world, node, chain, expire_s=600)
        wait(world, 5)
        node.drives[0].fail(["write"], RECOVERY_S)
        is_confirmed = any(all(store_on(world, node, chain, expire_s=5).ok) for _ in range(5))
        faults.restart_now(node, RECOVERY_S)
        node.lose_power()
        for rank in world.ranks:
            rank.machine.log_copy.entries.clear()
        restart_ranks(world, faults, world.ranks)
        wait(world, 3 * RECOVERY_S)
        return is_confirmed and hits(world, first) > 0


def test_a_listed_node_that_passed_over_a_sick_drive_would_confirm_falsely():
    """K566. That drive may be all that a power cut leaves."""
    assert not is_served_from_a_drive_that_was_sick()
    has_saved = Tier.has_saved
    with patch.object(Tier, "has_saved", lambda tier, _: has_saved(tier, False)):
        assert is_served_from_a_drive_that_was_sick()
