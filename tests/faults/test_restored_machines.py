"""K6, X9 and X34: a node of a fixed list serves no old block while only absent nodes may know of
its ban."""

import json
import os
import shutil
import time
from unittest.mock import Mock

import pytest
from backups import back_up, from_afar, machine
from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from durable import restart
from membership.blocks import stop
from parallel.stalls import Stalls
from raw import RawClient, revoke
from writes import new_keys

from kvpact import Reason, Verdict
from kvpact.cli import main
from kvpact.keys.identity import tenant_id
from kvpact.node.quarantine.seal import Seal, SealInMemory
from kvpact.node.quarantine.withholding import Quarantine
from kvpact.node.serve.resuming import resume
from kvpact.node.volume.directory import LOG
from kvpact.node.volume.notes import Notes
from kvpact.node.volume.saved_logs import LogFile
from kvpact.protocol.messages import AskLog, LogPage
from kvpact.protocol.revocations import Log, erasure, store_id
from kvpact.protocol.vouching import NEVER, Vouch

SLOTS = range(64)
BANS = {"retire": ("retire", "g1", "--force"), "erase": ("erase", "acme", "--yes")}


def replica_of(cluster, **options):
    return cluster.replica(ranks=1, slots=len(SLOTS), **options)


def store_some(cluster, **options):
    replica, keys = replica_of(cluster), new_keys(len(SLOTS))
    with Stalls() as stalls:
        done = stalls.ok(replica.run, "offload", keys, SLOTS, **options)
    replica.close()
    return keys, done.exact_keys


def hits(replica, keys, **options):
    return sum(replica.run("reload", keys, SLOTS[: len(keys)], **options).ok)


@pytest.mark.parametrize("ban", BANS)
@pytest.mark.parametrize("other_is", ["silent", "dead"])
def test_a_restored_machine_serves_nothing_that_an_absent_node_has_banned(
    cluster, tmp_path, ban, other_is
):
    node, other = (machine(cluster, tmp_path / name) for name in "ab")
    keys, exact = store_some(cluster, tenant="acme")
    writer, hashes = replica_of(cluster), new_keys(len(SLOTS))
    for each in hashes:
        writer.run("offload", writer.run("match", [each], tenant="acme").keys, [0])
    writer.close()
    restore = back_up(node)
    from_afar(tmp_path, cluster.store, *BANS[ban])
    restore()
    other.pause() if other_is == "silent" else other.kill()
    node.start()
    reader = replica_of(cluster)
    assert node.stats().blocks and Reason.ABSENT in reader.run("reload", exact, SLOTS).reasons
    assert not hits(reader, exact) and not any(reader.run("lookup", keys, tenant="acme").ok)
    assert not any(reader.run("match", [each], tenant="acme").leading_hits for each in hashes)


@pytest.mark.parametrize("other_returns", ["whole", "restored", "empty"])
@pytest.mark.parametrize("blocks_are", ["in memory", "on a drive"])
def test_it_stores_meanwhile_and_has_lost_nothing(cluster, tmp_path, other_returns, blocks_are):
    drive = "--disk", tmp_path / "a/drive", "--disk-capacity", "64MiB", "--disk-writes", "unlimited"
    node = machine(cluster, tmp_path / "a", *drive * (blocks_are == "on a drive"))
    other = machine(cluster, tmp_path / "b")
    keys, exact = store_some(cluster)
    own = node.stats().blocks
    if blocks_are == "on a drive":
        eventually(lambda: node.stats().disk_blocks == own)
        node.process.terminate()
        node.process.wait()
        shutil.rmtree(tmp_path / "a/data")
        node.start()
    restores = back_up(node), back_up(other)
    restores[0]()
    other.kill()
    node.start()
    replica = replica_of(cluster)
    assert not hits(replica, exact)
    assert replica.run("offload", keys, SLOTS, if_absent=True).verdicts.count(Verdict.STORED) == own
    assert hits(replica, keys) == own and not hits(replica, exact)
    if other_returns == "restored":
        restores[1]()
    elif other_returns == "empty":
        shutil.rmtree(tmp_path / "b")
    other.start()
    eventually(lambda: hits(replica, exact) == (own if other_returns == "empty" else len(keys)))


def test_a_plain_restart_needs_no_other_node_but_ends_no_quarantine(cluster, tmp_path):
    node, other = (machine(cluster, tmp_path / name) for name in "ab")
    keys, _ = store_some(cluster)
    from_afar(tmp_path, cluster.store, *BANS["erase"])
    other.kill()
    restart(node)
    assert hits(replica_of(cluster), keys) == node.stats().blocks > 0
    back_up(node)()
    node.start()
    restart(node)
    assert not hits(replica_of(cluster), keys)


def test_one_whole_log_is_enough_though_another_node_is_dead(cluster, tmp_path, stalls):
    node, whole, dead = (machine(cluster, tmp_path / name) for name in "abc")
    keys, _ = store_some(cluster)
    dead.kill(), back_up(node)(), node.start()
    with stalls.watch() as call:
        found = hits(replica_of(cluster), keys)
    held = node.stats().blocks + whole.stats().blocks
    assert found <= held
    call.expect(found == held, (found, held))
    assert node.stats().blocks


@pytest.mark.parametrize("the_store_is", ["emptied", "restored"])
def test_an_old_erasure_that_comes_back_takes_no_newer_block(cluster, tmp_path, the_store_is):
    """K701."""
    node = machine(cluster, tmp_path / "a")
    store_some(cluster, tenant="acme")
    restore = back_up(node)
    revoke(node.address, entry := erasure(tenant_id("acme"), int(time.time())))
    restore()
    if the_store_is == "emptied":
        shutil.rmtree(tmp_path / "a")
    time.sleep(1)  # eras are whole seconds
    node.start()
    _, exact = store_some(cluster, tenant="acme")
    revoke(node.address, entry)
    assert hits(replica_of(cluster), exact) == len(exact) == node.stats().blocks
    from_afar(tmp_path, cluster.store, *BANS["erase"])
    assert not node.stats().blocks


def test_a_drive_in_a_new_container_serves_while_another_node_is_dead(cluster, tmp_path):
    """K891."""
    node, other = cluster.node("4MiB", *disk_flags(tmp_path)), cluster.node()
    keys = cluster.replica(1, 64).run("offload", new_keys(64), range(64)).exact_keys
    own = node.stats().blocks
    eventually(lambda: node.stats().disk_blocks == own)
    other.kill(), stop(node)
    node.env["XDG_CACHE_HOME"] = str(tmp_path / "new")
    node.start()
    assert sum(cluster.replica(1, 64).run("reload", keys, range(64)).ok) == own > 0


@pytest.mark.parametrize("copied", ["all files", "those that differ"])
def test_a_drive_that_is_restored_into_a_new_container_serves_nothing_erased(
    cluster, tmp_path, copied
):
    """K900. Nor does it vouch for another node, or forget its doubt in the next container."""
    drive = quiet_folder(cluster)
    node, second = cluster.node("4MiB", *disk_flags(drive)), machine(cluster, tmp_path / "b")
    away = cluster.node()
    _, keys = store_some(cluster, tenant="acme")
    eventually(lambda: node.stats().disk_blocks == node.stats().blocks)
    stop(node)
    backup, restore = {path: path.read_bytes() for path in drive.iterdir()}, back_up(second)
    node.start()
    from_afar(tmp_path, cluster.store, *BANS["erase"])
    away.kill(), stop(node), restore(), second.start()
    for path, data in backup.items():
        # A note that was being written at the stop has been renamed since, and so differs too.
        if copied == "all files" or not path.exists() or path.read_bytes() != data:
            path.write_bytes(data)
    for container in "cd":
        node.env["XDG_CACHE_HOME"] = str(tmp_path / container)
        node.start()
        eventually(lambda: node.stats().disk_blocks)
        reader = replica_of(cluster)
        assert not hits(reader, keys)
        reader.close(), stop(node)


@pytest.mark.parametrize("blocks_are", ["in memory", "on a drive"])
def test_a_restart_hides_nothing_that_was_stored_while_it_withheld(cluster, tmp_path, blocks_are):
    folder = quiet_folder(cluster) / "a"
    is_on_drive = blocks_are == "on a drive"
    flags = disk_flags(folder / "drive") if is_on_drive else ("--data-dir", folder / "data")
    node = cluster.node("4MiB", *flags, env={"XDG_CACHE_HOME": str(folder / "cache")})
    other = cluster.node()
    _, old = store_some(cluster)
    stop(node), node.start()
    back_up(node)()
    other.kill(), node.start()
    stored = sum(replica_of(cluster).run("offload", keys := new_keys(64), SLOTS).ok)
    for _ in range(2):
        stop(node) if is_on_drive else node.kill()
        node.start()
        eventually(lambda: node.stats().drives_well == is_on_drive)
    assert hits(reader := replica_of(cluster), keys) == stored > 0 and not hits(reader, old)


@pytest.mark.parametrize("is_banned", [True, False])
def test_copies_of_withheld_blocks_are_withheld_too(cluster, tmp_path, is_banned):
    restored, emptied, away = (machine(cluster, tmp_path / name) for name in "abc")
    others = [cluster.node() for _ in range(2)]  # so that replicas are ready
    _, keys = store_some(cluster, copies=2)
    restore, held = back_up(restored), restored.stats().blocks
    if is_banned:
        from_afar(tmp_path, cluster.store, *BANS["retire"])
    restore(), emptied.kill(), away.kill()
    shutil.rmtree(tmp_path / "b")
    for number, node in enumerate(others):
        node.kill()
        node.env["XDG_CACHE_HOME"] = str(tmp_path / str(number))
    for node in (emptied, *others):
        node.start()
    writer = replica_of(cluster, generation="g2")
    stored = sum(writer.run("offload", own := new_keys(64), SLOTS).ok)
    restored.start()
    eventually(lambda: sum(each.stats().blocks for each in (emptied, *others)) > stored, 30)
    for _ in range(2):
        assert not hits(replica_of(cluster), keys)
        assert hits(replica_of(cluster, generation="g2"), own) == stored > 0
        restart(emptied)
    away.start()
    reader = replica_of(cluster)
    eventually(lambda: not restored.stats().blocks if is_banned else hits(reader, keys) >= held)


@pytest.mark.parametrize("has_lost_its_seal", [False, True])
def test_a_volume_that_is_put_back_to_a_snapshot_serves_nothing_erased(
    cluster, tmp_path, has_lost_its_seal
):
    """K1156 and K1353. A snapshot keeps inodes and their times, and so the seals in its files."""
    node, other = (machine(cluster, tmp_path / name) for name in "ab")
    _, exact = store_some(cluster, tenant="acme")
    restore, log = back_up(node), tmp_path / "a/data" / LOG
    if has_lost_its_seal:
        node.kill(), log.touch(), node.start()
    from_afar(tmp_path, cluster.store, *BANS["erase"])
    other.kill(), restore()
    LogFile(log).seal(content := log.with_suffix(".note-seal").read_bytes().partition(b" ")[2])
    assert LogFile(log).sealed == content != b""
    node.start()
    assert node.stats().blocks and not hits(replica_of(cluster), exact)


def test_a_restored_drive_is_not_trusted_for_the_seal_in_the_cache_folder(cluster, tmp_path):
    """K1298. That folder goes by the address, so its seal may be another node's."""
    drive = quiet_folder(cluster)
    node, other = cluster.node("4MiB", *disk_flags(drive)), cluster.node()
    _, keys = store_some(cluster)
    eventually(lambda: node.stats().disk_blocks == node.stats().blocks)
    stop(node), other.kill()
    for path in drive.iterdir():
        path.write_bytes(path.read_bytes())
    node.start()
    eventually(lambda: node.stats().disk_blocks)
    assert not hits(replica_of(cluster), keys)


@pytest.mark.parametrize(
    ("sealed", "is_served", "is_whole"),
    [
        (b'{"own_s":50.0,"vouched_s":{}}', True, False),
        (b'{"own_s":90.0,"vouched_s":{}}', False, False),
        (b'{"own_s":90.0,"vouched_s":{"c3RvcmU=":0.0}}', True, True),
        (b"", False, False),
    ],
)
def test_the_first_start_knows_as_much_as_the_last_release_did(sealed, is_served, is_whole):
    """K1352. A second such start may be on a snapshot, and takes nothing over."""
    notes, node_id = Mock(read_note=lambda _: b'{"born_s":50.0}'), os.urandom(16)

    def start():
        node, mounts = Mock(), Mock(seals=set(), are_all_read=True)
        node.timer.with_date = lambda: (9000.0, 100.0)
        node.index.published.revoked = log = Log()
        node.context.quarantine = quarantine = Quarantine(log)
        logs, seal = Mock(sealed=sealed, is_new=False), SealInMemory(node_id)
        resume(node, notes, logs, mounts, seal, had_files=True, level=0)
        seal.close()
        return quarantine.serves(b"store", [1]), quarantine.is_whole(b"store")

    assert [start(), start()] == [(is_served, is_whole), (False, False)]


def test_a_log_that_is_whole_only_since_some_date_frees_nothing(cluster, tmp_path):
    """K1155. An emptied node's date may be behind. Release 0.12 would pass that on."""
    node, other = (machine(cluster, tmp_path / name) for name in "ab")
    _, exact = store_some(cluster)
    back_up(node)(), other.kill(), node.start()
    with RawClient(node.address, greeting=store_id(cluster.store)) as client:
        client.ask(Vouch(1, 1000.0))
        client.send(AskLog(2, bytes(16)))
        assert client.receive(LogPage).whole_since_s == NEVER
    assert node.stats().blocks and not hits(replica_of(cluster), exact)


def test_status_names_the_node_that_is_awaited(cluster, tmp_path, capsys):
    """K1203."""
    node, other = (machine(cluster, tmp_path / name) for name in "ab")
    store_some(cluster)
    restores = back_up(node), back_up(other)
    other.kill()

    def status():
        code = main(["status", "--store", cluster.store, "--interval", "0.05", "--json"])
        nodes = json.loads(capsys.readouterr().out)["nodes"]
        return code, [each["address"] for each in nodes if "withhold" in (each["cause"] or "")]

    assert status() == (1, [])
    for restore in restores:
        restore()
    node.start()
    assert status() == (1, [other.address])
    other.start()  # the first replica will vouch for both
    assert not status()[1]


def test_a_node_whose_drive_has_not_answered_may_have_old_blocks():
    """K900: that drive may have been restored. The node's timer may be behind, too."""
    node, mounts = Mock(), Mock(seals=set(), versions=set(), are_all_read=False)
    node.timer.with_date = lambda: (9000.0, 100.0)
    node.context.quarantine = quarantine = Quarantine(Log())
    resume(node, Notes([]), None, mounts, Seal(), had_files=False, level=0)
    assert quarantine.may_withhold(b"any store") and not quarantine.serves(b"any store", [1])
    assert quarantine.doubted_s == 9000
