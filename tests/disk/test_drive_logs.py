"""A drive may be all that is left of a node, so its log must have every confirmed revocation."""

import random

import pytest
from disk.devices import NODE
from disk.tiers import Rig
from indexes import run_of

from kvpact.node.serve.level import Level
from kvpact.node.serve.logs import Logs
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol.revocations import retirement
from kvpact.protocol.version import LEVEL
from kvpact.timing import COMMIT_S, DRIVE_REST_S

STORE, ENTRY = bytes(16), retirement(b"o" * 16)


def logs_of_a_listed_node(rig, volume):
    logs = Logs(rig.index, volume, b"", lambda *_: None, Level(LEVEL))
    logs.keep_on(rig.tier)
    return logs


@pytest.mark.parametrize("fault", ["hung", "failing"])
def test_a_revocation_is_not_confirmed_however_long_one_drive_lacks_it(fault):
    logs = logs_of_a_listed_node(rig := Rig(drives=2), NoVolume(NODE))

    def is_confirmed():
        rig.settle(DRIVE_REST_S)
        logs.turn()
        return logs.add(STORE, [ENTRY])

    rig.hung = {1} if fault == "hung" else set()
    rig.devices[1].fail(["write_log"] * (fault == "failing"))
    assert not any(is_confirmed() for _ in range(10))
    rig.hung = set()
    rig.devices[1].fail([])
    assert is_confirmed()
    assert all((STORE, ENTRY) in device.log for device in rig.devices)


def test_a_drive_gets_what_was_revoked_while_the_node_ran_without_it():
    rig, volume = Rig(), NoVolume(NODE)
    volume.append_log(STORE, [ENTRY])
    logs_of_a_listed_node(rig, volume)
    rig.settle()
    assert (STORE, ENTRY) in rig.devices[0].log


def test_a_damaged_log_is_not_mended_while_the_drive_still_has_its_blocks():
    rig, chain = Rig(), run_of(random.Random(0), 3)
    (device,) = rig.devices
    rig.store(chain)
    rig.settle(COMMIT_S)
    device.is_log_whole = False
    for failing in (["write"], []):
        device.fail(failing)
        rig.restart()
        assert not any(rig.has(chain))
    assert rig.stats.drives_well == 1
