"""K897: a node keeps its debts for a drive that has left its flags, perhaps for good."""

from unittest.mock import patch

import pytest
from simulated.test_absences import reboot
from simulated.test_unheard_nodes import AWAY_S, debts_of, hits, store_of, store_on, wait

from kvpact.node.serve.arrears import Arrears
from kvpact.protocol import debts
from kvpact.timing import RECOVERY_S
from simulation.drive import Drive

little_room = patch.multiple(debts, MOST_DEBTS=32, ASSURED_DEBTS=0)


def once_had(drives):
    """Simulated nodes keep no note of that."""
    begin = Arrears.__init__

    def begin_with_note(arrears, *parts):
        begin(arrears, *parts)
        arrears._most_drives = drives

    return patch.object(Arrears, "__init__", begin_with_note)


def naming_drives():
    """Simulated nodes do not enter theirs in the own log."""
    turn = Arrears.turn

    def count_and_turn(arrears):
        if not arrears._most_drives:
            arrears.count_drives(b"", lambda _: None)
        turn(arrears)

    return patch.object(Arrears, "turn", count_and_turn)


def reboot_with_cache(world, node, seconds):
    with patch.object(node, "lose_log"):
        reboot(world, node, seconds)


def reboot_with_a_late_drive(world, node):
    reboot_with_cache(world, node, 2)
    node.drives[0].fail(["read"], 3 * RECOVERY_S)
    wait(world, AWAY_S + RECOVERY_S)


def use_up_the_room(world, node):
    for _ in range(5):
        assert all(store_on(world, node, world.fresh_keys(4), expire_s=600).ok)


@little_room
def test_debts_for_a_removed_drive_leave_room_for_a_late_one():
    with once_had(2), store_of(1, drives=1) as world:
        chain, (node,) = world.fresh_keys(4), world.nodes
        writes = store_on(world, node, world.fresh_keys(4)), store_on(world, node, chain)
        wait(world, 2)
        for _ in range(4):
            reboot_with_cache(world, node, 1)
            wait(world, RECOVERY_S)
            use_up_the_room(world, node)
        reboot_with_a_late_drive(world, node)
        assert all(store_on(world, node, chain, expire_s=1).ok)
        wait(world, 4 * RECOVERY_S)
        assert [hits(world, each) for each in writes] == [4, 0]


@pytest.mark.parametrize("drives", [1, 2])
@little_room
def test_debts_for_a_replaced_drive_leave_room_for_one_that_is_dead_at_a_start(drives):
    """K925."""
    with naming_drives(), store_of(1, drives=drives) as world:
        chain, (node,) = world.fresh_keys(4), world.nodes
        wait(world, 2)
        reboot_with_cache(world, node, 1)
        node.drives[0] = Drive(world.clock, "new")
        wait(world, RECOVERY_S)
        kept = [store_on(world, node, world.fresh_keys(4)) for _ in range(8)]
        shortened = store_on(world, node, chain)
        for _ in range(4):
            use_up_the_room(world, node)
            wait(world, 2)
            reboot_with_cache(world, node, 1)
            wait(world, RECOVERY_S)
        reboot_with_a_late_drive(world, node)
        assert all(store_on(world, node, chain, expire_s=1).ok)
        reboot_with_cache(world, node, 1)
        wait(world, 4 * RECOVERY_S)
        assert [hits(world, each) for each in (*kept, shortened)] == [4] * 8 + [0]


@little_room
def test_restarts_with_a_late_drive_do_not_grow_the_log_for_ever():
    with once_had(2), store_of(1, drives=1) as world:
        (node,) = world.nodes
        store_on(world, node, world.fresh_keys(4))
        wait(world, 2)
        for _ in range(8):
            reboot_with_a_late_drive(world, node)
            use_up_the_room(world, node)
        assert 0 < debts_of(node) <= 2 * debts.MOST_DEBTS


@little_room
def test_an_own_log_at_its_limit_is_folded_and_spares_the_drives_that_are_there():
    with once_had(2), store_of(1, drives=1) as world:
        (node,) = world.nodes
        kept = store_on(world, node, world.fresh_keys(4))
        wait(world, 2)
        for _ in range(4):
            reboot_with_a_late_drive(world, node)
            use_up_the_room(world, node)
            most = debts_of(node)
            wait(world, 4 * RECOVERY_S)
        assert most == 2 * debts.MOST_DEBTS
        reboot_with_cache(world, node, 1)
        wait(world, RECOVERY_S)
        assert not debts_of(node) and hits(world, kept) == 4
