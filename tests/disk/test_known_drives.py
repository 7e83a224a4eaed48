"""A drive that is left out is not forgotten (K1302)."""

import shutil

import pytest
from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from membership.blocks import stop

from kvpact.cli import main
from kvpact.node.volume.known_drives import Drive, KnownDrives
from kvpact.node.volume.sites import Spot

A, B = Drive("a", Spot("/a", 0), False), Drive("b", Spot("/b", 0), False)


def started(saved, *drives):
    (known := KnownDrives()).keep(saved[-1], saved.append)
    for drive in drives:
        known.meet(drive)
    return known


@pytest.mark.parametrize(
    ("then", "left_out"),
    [
        ([A], ("/b",)),
        ([A, B._replace(spot=Spot("/moved", 0))], ()),
        ([B._replace(spot=A.spot)], ("/a",)),
        ([A, Drive("new", B.spot, True)], ()),  # replaced
        ([A, Drive("new", Spot("/c", 0), True)], ("/b",)),
        ([A, Drive("new", Spot("/b", 2), True)], ("/b",)),  # the bare mount point
    ],
)
def test_a_drive_is_missed_until_it_is_replaced_or_given_up(then, left_out):
    started(saved := [b""], A, B)
    assert started(saved, *then).left_out == left_out
    then = [drive._replace(is_new=False) for drive in then]
    known = started(saved, *then)
    assert known.left_out == left_out
    known.give_up()
    assert not started(saved, *then).left_out


@pytest.mark.slow
@pytest.mark.usefixtures("own_drives")
def test_erase_names_a_drive_that_was_left_out(cluster, capsys):
    def erase_with(*folders, flags=()):
        stop(node)
        node.command = [*bare, *map(str, disk_flags(*folders))]
        node.start()
        eventually(lambda: node.stats().drives_well == len(folders), 60)
        return main(["erase", "acme", "--yes", "--store", node.address, *flags])

    kept, other = quiet_folder(cluster), quiet_folder(cluster)
    node = cluster.node("1MiB", *disk_flags(kept, other))
    bare = node.command[: node.command.index("--disk")]
    eventually(lambda: node.stats().drives_well == 2, 60)
    cluster.replica(1).close()
    assert erase_with(kept) == 1 and str(other) in capsys.readouterr().err
    assert erase_with(kept, other) == 0
    shutil.rmtree(other)
    assert erase_with(kept, flags=["--drives-gone"]) == 0 == erase_with(kept)
