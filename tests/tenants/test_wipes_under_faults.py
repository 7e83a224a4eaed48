"""An erasure counts only zeros that have reached the device."""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from random import Random

import pytest
from cluster import eventually
from disk.devices import FakeDevice, Mounted, block
from disk.nodes import disk_flags
from membership.blocks import stop
from raw import GENERATION, RawClient, block_id, get_request
from searching import SECRET, files_with_secret, hits, kvpact, names, write

from kvpact.cli.survey import Survey
from kvpact.harness.cluster.drive import Drive, Sickness
from kvpact.keys.identity import tenant_id
from kvpact.node.disk import wipe
from kvpact.node.disk.file import NAME
from kvpact.node.volume.directory import BLOCKS, DataDirectory
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Offload, Part, Put
from kvpact.protocol.revocations import Log, erasure
from kvpact.protocol.terms import Terms

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("restarts", [False, True], ids=["still detached", "restarted"])
def test_a_data_directory_that_was_once_full_is_wiped(cluster, tmp_path, own_network, restarts):
    node = cluster.add_node("4MiB", "--data-dir", tmp_path)
    mounted = f'mount -t tmpfs -o size=12m tmpfs {tmp_path} && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", mounted, "sh"]
    node.start()
    data, replica = Path(f"/proc/{node.process.pid}/root{tmp_path}"), cluster.replica(1)
    write(replica, "acme", names(8))
    subprocess.run(f"fallocate -d {BLOCKS} && cat /dev/zero >filler", shell=True, cwd=data)
    assert not all(replica.run("offload", names(64), [1] * 64).ok)
    filler = data / "filler"
    os.truncate(filler, 0 if restarts else filler.stat().st_size - (3 << 20))  # 4 MiB restart it
    if restarts:
        eventually(lambda: Survey(node.address, 60).look().well, 60)
    assert node.stats().detached != restarts
    assert files_with_secret(data)
    assert kvpact("erase", "acme", "--yes", "--store", cluster.store).returncode == 0
    assert not files_with_secret(data)


def test_zeros_whose_sync_has_failed_are_written_again(tmp_path, own_drives):
    with Drive(tmp_path / "drive", 40 << 20) as drive:
        with DataDirectory(drive.folder, 1 << 20) as directory:
            directory.region.view[: len(SECRET)] = SECRET
            directory.sync_blocks()
            assert directory.checked_bytes == 1 << 20  # which the command sees as progress
            directory.region.view[: len(SECRET)] = bytes(len(SECRET))
            with drive.sick(Sickness(failing=True)), pytest.raises(OSError, match="Input/output"):
                time.sleep(0.2), os.fdatasync(directory.region.fd)
            time.sleep(0.2)
            try:
                directory.sync_blocks()
            except OSError:  # the fault has caught ext4's journal, so nothing is confirmed
                return
        drive.cut_power()
        drive.power_on()
        assert not files_with_secret(drive.folder)


def test_a_drive_that_cannot_be_opened_confirms_no_retirement(cluster, tmp_path, own_drives):
    (drive := cluster.enter_context(Drive(tmp_path / "drive", 40 << 20))).fill()
    node = cluster.node("1MiB", *disk_flags(drive.folder))
    done = kvpact("retire", "g1", "--force", "--store", cluster.store)
    assert done.returncode == 1 and str(drive.folder) in done.stderr
    drive.make_room()
    eventually(lambda: node.stats().drives_well)
    assert kvpact("retire", "g1", "--force", "--store", cluster.store).returncode == 0


def test_a_sync_that_fails_between_a_wipes_steps_undoes_none(monkeypatch):
    monkeypatch.setattr(wipe, "STEP_BYTES", 256 << 10)
    device, log = FakeDevice(), Log([erasure(acme := tenant_id("acme"), 1)])
    blocks = [(*block(n, 8192, padded_tenant=acme)[:2], SECRET * 1024) for n in range(80)]
    (mounted := Mounted(device, 1 << 20, revoked=log)).store(blocks)
    steps = wipe.DriveWipe(mounted.drive, mounted.index.end_s, 0.0)
    while not steps.step(wipe.STEP_BYTES):
        device.lose_unsynced(Random(0))
    assert SECRET not in device.seen


def test_a_slow_drive_is_not_cut_down_to_another_capacity(cluster, tmp_path, own_drives):
    drive = cluster.enter_context(Drive(tmp_path / "drive", 40 << 20))
    stop(node := cluster.node("1MiB", *disk_flags(drive.folder)))
    node.set_flag("--disk-capacity", "16MiB")
    with drive.sick(Sickness(hung=True)):
        time.sleep(0.2)
        node.start()
    eventually(lambda: "another capacity" in node.stats().disk_trouble)
    assert (drive.folder / NAME).stat().st_size == 32 << 20


def test_a_failed_offload_that_arrives_after_the_erasure_is_wiped(cluster, tmp_path):
    node = cluster.node("1MiB", "--data-dir", tmp_path)
    cluster.replica(1).close()  # so that the node knows its list
    assert kvpact("erase", "acme", "--yes", "--store", cluster.store).returncode == 0
    offload = Offload(b"t" * 16, GENERATION, 1, 1, len(SECRET), Terms(tenant_id("acme")))
    with RawClient(node.address) as client:
        client.send(Put(1, offload, Part((0,), (0,), len(SECRET)), bytes(2), block_id(1)), [SECRET])
        client.receive(Answer)
        assert files_with_secret(tmp_path)
        client.settle(offload.tag, codes.CANCELLED)
    eventually(lambda: not files_with_secret(tmp_path), 5)


@pytest.mark.parametrize("slice_bytes", [4096, 2 << 20])
def test_no_buffer_of_a_node_keeps_erased_bytes(cluster, monkeypatch, slice_bytes):
    monkeypatch.setenv("KVPACT_SECRET", "s")
    node, replica = cluster.node(), cluster.replica(1, 8, slice_bytes)
    assert hits(replica, write(replica, "acme", names(8))) == 8
    erase_and_search_memory(cluster, node)


@pytest.mark.parametrize("has_drive", [False, True])
def test_no_copy_of_a_held_up_answer_or_of_a_drive_keeps_erased_bytes(cluster, tmp_path, has_drive):
    """K653."""
    node = cluster.node("4MiB", *(disk_flags(tmp_path) if has_drive else ()))
    data, ids = SECRET * 2048, [block_id(n) for n in range(128)]
    with RawClient(node.address) as client:
        for name in ids:
            offload = Offload(os.urandom(16), GENERATION, 1, 1, len(data), Terms(tenant_id("acme")))
            client.ask(Put(1, offload, Part((0,), (0,), len(data)), bytes(2), name), [data])
            client.settle(offload.tag)
        eventually(lambda: node.stats().disk_blocks == has_drive * len(ids))
        for number in range(0 if has_drive else 512):
            client.send(get_request(2 + number, ids[0], len(data)))
        eventually(lambda: has_drive or node.stats().bytes_out > 4 << 20)
    erase_and_search_memory(cluster, node)


def erase_and_search_memory(cluster, node):
    cluster.replica(1).close()  # so that the node knows its list
    assert kvpact("erase", "acme", "--yes", "--store", cluster.store).returncode == 0
    own, found = Path(f"/proc/{node.process.pid}"), 0
    with (own / "mem").open("rb", 0) as memory:
        for span, rights, *_ in map(str.split, (own / "maps").read_text().splitlines()):
            start, end = (int(each, 16) for each in span.split("-"))
            with suppress(OSError):
                if rights.startswith("rw"):
                    found += os.pread(memory.fileno(), end - start, start).count(SECRET)
    assert not found
