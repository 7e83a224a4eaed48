"""K897: the debts for a drive that is gone for good burden the node's other drives."""

from unittest.mock import patch

import pytest
from simulated.test_removed_drives import once_had, reboot_with_cache
from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact.node.disk.arrears import OWN_LOG, DriveArrears
from kvpact.protocol.debts import ALL_TENANTS, Blanket
from kvpact.timing import RECOVERY_S

K897 = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K897")


def as_the_last_release(_, records):
    """Its members give a new drive only their store's log."""
    return [record for record in records if record[0] != OWN_LOG]


@pytest.mark.parametrize("drives", [1, pytest.param(2, marks=K897)])
def test_the_blanket_of_a_drain_spares_a_drive_that_was_filled_after_it(drives):
    with once_had(drives), store_of(1, drives=1) as world:
        (node,) = world.nodes
        with patch.object(DriveArrears, "withhold", as_the_last_release):
            node._node.shortenings.arrears.forfeit([Blanket(ALL_TENANTS, bytes(8), 0, 0)])
            wait(world, RECOVERY_S)
        later = store_on(world, node, world.fresh_keys(4))
        wait(world, 2)
        reboot_with_cache(world, node, 1)
        wait(world, RECOVERY_S)
        if hits(world, later) != 4:
            pytest.fail("the drive has dropped blocks that it got after the drain")
