"""K1268 and K1269: after a power cut, a whole ledger may be older than the blocks."""

import shutil

import pytest
from cluster import eventually
from durable import durable_node, opened
from open_bugs import open_bug, promised

from kvpact.node.volume import directory
from kvpact.node.volume.directory import BLOCKS
from kvpact.node.volume.unsynced import USE

CAPACITY_BYTES = 1 << 20
KEYS = [b"%d" % number for number in range(8)]


@pytest.fixture
def data(tmp_path):
    return tmp_path / "data"


def fill(cluster, stalls, data, slice_bytes):
    """Returns the node, and the first slice's bytes."""
    node, replica = durable_node(cluster, data), cluster.replica(2, slice_bytes=slice_bytes)
    for slot in range(len(KEYS)):
        replica.fill(slot, slot)
    stalls.ok(replica.run, "offload", KEYS, range(len(KEYS)))
    eventually(lambda: node.stats().blocks == len(KEYS))
    return node, bytes(replica.pools[0][0])


def blocks_in(data):
    with opened(data, CAPACITY_BYTES) as index:
        return index.published.blocks


def reboot(monkeypatch):
    monkeypatch.setattr(directory, "boot_id", lambda: "a later boot")


def test_after_a_power_cut_only_blocks_whose_bytes_are_there_are_listed(
    cluster, stalls, data, monkeypatch
):
    node, first = fill(cluster, stalls, data, 512)
    node.kill()
    (data / BLOCKS).write_bytes((data / BLOCKS).read_bytes().replace(first, bytes(len(first))))
    assert blocks_in(data) == len(KEYS)  # a restart reads none of them
    reboot(monkeypatch)
    assert [blocks_in(data), blocks_in(data)] == [len(KEYS) - 1] * 2


@pytest.mark.parametrize("is_put_back", [False, True])
def test_so_it_is_in_a_copy_that_was_made_meanwhile(cluster, stalls, data, is_put_back):
    """K1351, if it is written over the same files."""
    node, first = fill(cluster, stalls, data, 512)
    node.kill()
    copy = shutil.copytree(data, data.with_name("copy"))
    (copy / BLOCKS).write_bytes((copy / BLOCKS).read_bytes().replace(first, bytes(len(first))))
    if is_put_back:
        copy = shutil.copytree(copy, data, dirs_exist_ok=True)
    assert blocks_in(copy) == len(KEYS) - 1


def stop_with_unequal_slices(cluster, stalls, data):
    node, _ = fill(cluster, stalls, data, [256, 768])
    node.end_expected = True
    node.process.terminate()
    assert node.process.wait(60) == 0


def test_blocks_that_a_node_cannot_check_outlast_a_reboot_after_a_clean_stop(
    cluster, stalls, data, monkeypatch
):
    stop_with_unequal_slices(cluster, stalls, data)
    assert not (data / f"kvpact.note-{USE}").exists()  # K1350: 0.12 would leave it as it is
    reboot(monkeypatch)
    assert blocks_in(data) == len(KEYS)


@open_bug("K1354")
def test_they_outlast_a_copy_of_an_idle_node(cluster, stalls, data):
    stop_with_unequal_slices(cluster, stalls, data)
    with opened(data, CAPACITY_BYTES) as index:
        assert index.published.blocks == len(KEYS)
        copy = shutil.copytree(data, data.with_name("copy"))
    promised(blocks_in(copy) == len(KEYS))
