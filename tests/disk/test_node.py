"""`kvpact store --disk`, with real replicas."""

import os
import random
import shutil
import subprocess
from itertools import product
from urllib.request import urlopen

import pytest
from cluster import eventually, together_and_apart
from disk.nodes import Stored, await_commit, disk_flags, quiet_folder
from membership.blocks import refusal, stop
from msgspec.structs import replace
from raw import GENERATION, RawClient, block_id, get_request, retire

from kvpact import Reason
from kvpact.cli import main
from kvpact.harness.load.contents import draw_contents
from kvpact.node.disk.drive import read_label
from kvpact.node.disk.file import NAME, DriveFile
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Release, Working

pytestmark = pytest.mark.slow


def id_on(folder):
    with DriveFile(folder) as file:
        return read_label(file).node_id


@together_and_apart
@pytest.mark.parametrize(("slice_bytes", "count"), [(1001, 1000), (70_000, 100), (1 << 19, 24)])
def test_one_reload_brings_back_many_times_what_memory_holds(cluster, slice_bytes, count):
    root = quiet_folder(cluster)
    memory_bytes = 2 * slice_bytes * count // 4
    node = cluster.node(memory_bytes, *disk_flags(root / "a", root / "b", capacity="64MiB"))
    replica = cluster.replica(2, count, slice_bytes)
    blocks = Stored(replica, count, node, at_once=count // 12)
    assert node.stats().blocks <= count // 4
    for _ in range(2):
        assert blocks.matched(replica) == blocks.hits(replica) == count
    assert all(replica.run("lookup", blocks.exact_keys).ok)
    assert 1.4 * count <= node.stats().disk_hits <= 2 * count


@together_and_apart
def test_coded_blocks_take_their_stored_size_and_come_back_whole(cluster, monkeypatch):
    monkeypatch.setenv("KVPACT_COMPRESSION", "on")
    node, size = cluster.node("16MiB", *disk_flags(quiet_folder(cluster))), 100_000
    keys, replica = [b"%d" % n for n in range(16)], cluster.replica(3, 16, size)

    def contents(rank, slot):  # so that blocks differ in size, and some mix both kinds of slice
        kind = "random" if slot == 5 or slot % 4 == rank == 1 else "bfloat16"
        return bytes(draw_contents(kind, size, 16 * rank + slot))

    for rank, slot in product(range(3), range(16)):
        replica.pools[rank][slot][:] = contents(rank, slot)
    assert all(replica.run("offload", keys, range(16)).ok)
    sent_bytes = node.stats().bytes_in
    stop(node)
    node.start()
    replica = cluster.replica(3, 16, size)
    assert all(replica.run("reload", keys, range(16)).ok)
    assert all(replica.pools[r][s] == contents(r, s) for r, s in product(range(3), range(16)))
    assert sent_bytes <= node.stats().disk_bytes_read < sent_bytes + 16 * 512 < 0.95 * 48 * size


def test_reloads_that_push_each_others_blocks_out_of_memory_all_hit(cluster):
    root = quiet_folder(cluster)
    node = cluster.node("2MiB", *disk_flags(root, capacity="128MiB"))
    replica = cluster.replica(2, 256, 128 << 10)
    sets = [Stored(replica, 16, node, at_once=4) for _ in range(16)]
    calls = [
        replica.submit("reload", each.exact_keys, range(16 * n, 16 * n + 16))
        for n, each in enumerate(sets)
    ]
    assert all(all(rank.result(20).ok) for call in calls for rank in call)
    assert all(replica.holds(at, (sets[at // 16].name, at % 16)) for at in range(256))


def store_on_disk(node, names, size):
    for name in names:
        count = node.stats().disk_blocks
        with RawClient(node.address) as client:
            client.store(block_id(name), bytes([name]) * size)
        eventually(lambda before=count: node.stats().disk_blocks > before)


def test_blocks_that_leave_memory_while_a_reload_awaits_its_turn_are_read_again(cluster):
    node, size = (
        cluster.node("16MiB", *disk_flags(quiet_folder(cluster), capacity="99MiB")),
        1 << 20,
    )
    store_on_disk(node, range(12), size)
    get, slices = get_request(1, b"".join(map(block_id, range(12))), size), []
    with RawClient(node.address) as reader:
        reader.send(replace(get, most_slices=1))  # it gets few turns until it releases some
        store_on_disk(node, range(12, 44), size)
        for start in range(12):
            reader.receive(Answer | Working)
            while isinstance(reader.last, Working):
                reader.receive(Answer | Working)
            assert reader.last.start == start
            slices += reader.slices
            reader.send(Release(reader.last.receipt))
    assert slices == [bytes([name]) * size for name in range(12)]
    assert node.stats().disk_hits


def test_a_reload_misses_in_time_if_staged_writes_leave_no_room_to_read(cluster):
    node, size = cluster.node("1MiB", *disk_flags(quiet_folder(cluster))), 768 << 10
    store_on_disk(node, [0], size)
    with RawClient(node.address) as client:
        tag = client.put(block_id(1), bytes(size))
        assert not node.stats().blocks
        client.send(get_request(99, block_id(0), size))
        replies = (client.receive(Answer | Working) for _ in range(8))  # one for each heartbeat
        assert any(isinstance(reply, Answer) for reply in replies) and not client.slices
        client.settle(tag, codes.CANCELLED)
        assert client.get(block_id(0), size) == bytes(size)


def test_a_match_has_its_prefix_read_and_nothing_after_it(cluster):
    root = quiet_folder(cluster)
    node = cluster.node("64MiB", *disk_flags(root))
    replica = cluster.replica(2, 64)
    hashes = [b"%d" % n for n in range(40)]
    keys = list(replica.run("match", hashes).keys)
    assert all(replica.run("offload", keys[:20] + keys[21:], range(39)).ok)
    stop(node)  # which commits at once
    node.start()
    replica = cluster.replica(2, 64)
    assert (found := replica.run("match", hashes)).leading_hits == 20
    eventually(lambda: node.stats().blocks >= 20)
    assert all(replica.run("reload", found.keys[:20], range(20)).ok)
    assert node.stats().disk_bytes_read == 20 * 2 * 4096


def test_with_the_default_budget_blocks_outlast_a_kill_and_the_file_never_grows(cluster):
    root = quiet_folder(cluster)
    node = cluster.node("1MiB", "--disk", root, "--disk-capacity", "16MiB")
    blocks = Stored(cluster.replica(2, 256), 256, node)
    await_commit()
    sizes = {path.name: path.stat().st_size for path in root.iterdir()}
    node.kill()
    node.start()
    replica = cluster.replica(2, 256)
    assert blocks.hits(replica) == 256
    Stored(replica, 64, node)
    assert blocks.hits(replica) == 256
    assert {path.name: path.stat().st_size for path in root.iterdir()} == sizes
    assert len(sizes) == 11 and sizes[NAME] == 16 << 20


def test_damage_to_the_file_costs_only_the_blocks_that_it_touches(cluster):
    root = quiet_folder(cluster)
    node = cluster.node("1MiB", *disk_flags(root))
    blocks, rng = Stored(cluster.replica(2, 512), 512, node, at_once=32), random.Random(0)
    stop(node)
    with (root / NAME).open("r+b") as file:
        for _ in range(20):
            os.pwrite(file.fileno(), b"damage", rng.randrange(1 << 20, 4 << 20))
    node.start()
    done = blocks.reload(cluster.replica(2, 512))
    assert set(done.reasons) == {None, Reason.ABSENT} and sum(done.ok) >= 400


def test_a_retirement_holds_when_only_one_disk_is_left_of_the_node(cluster, own_cache_folder):
    root = quiet_folder(cluster)
    folders = [root / name for name in ("a", "b", "data")]
    node = cluster.node("1MiB", *disk_flags(*folders[:2]), "--data-dir", folders[2])
    retired, kept = ([block_id(f"{name} {n}") for n in range(16)] for name in "ab")
    with RawClient(node.address) as client:
        for block in retired + kept:
            client.store(block, block, generation=GENERATION if block in retired else bytes(16))
    await_commit()
    retire(node.address, GENERATION)
    node.kill()
    node_id = id_on(folders[0])
    for folder in (folders[0], folders[2], own_cache_folder):
        shutil.rmtree(folder)
    node.start()
    eventually(lambda: node.stats().drives_well == 2)
    with RawClient(node.address) as client:
        assert not any(client.get(block, 16) for block in retired)
        assert 0 < sum(client.get(block, 16) == block for block in kept) < 16
    stop(node)
    assert (
        id_on(folders[0]) == node_id and node_id.hex() in (folders[2] / "kvpact.json").read_text()
    )


def test_a_generation_that_is_only_on_disks_is_listed_until_it_is_retired(cluster, capsys):
    node = cluster.node("1MiB", *disk_flags(quiet_folder(cluster)))
    Stored(replica := cluster.replica(2), 8)
    replica.close()
    stop(node)
    node.start()
    eventually(lambda: node.stats().drives_well)
    listing = ["status", "--identities", "--json", "--store", cluster.store]
    assert main(listing) == 0 and '"blocks":8' in capsys.readouterr().out
    assert main(["retire", "g1", "--store", cluster.store]) == 0
    assert main(listing) == 0 and '"blocks"' not in capsys.readouterr().out


def test_another_disk_capacity_is_refused_and_loses_nothing(cluster):
    root = quiet_folder(cluster)
    stop(cluster.node("1MiB", *disk_flags(root, capacity="16MiB")))
    before = subprocess.check_output("cksum kvpact.*", shell=True, cwd=root)
    mistaken = cluster.add_node("1MiB", *disk_flags(root, capacity="16MB"))
    advised = refusal(mistaken).partition("--disk-capacity ")[2].partition(",")[0]
    assert subprocess.check_output("cksum kvpact.*", shell=True, cwd=root) == before
    cluster.node("1MiB", *disk_flags(root, capacity=advised))


def test_a_mix_of_nodes_folders_is_refused_and_left_alone(cluster):
    root = quiet_folder(cluster)
    for name in "ab":
        node = cluster.node("1MiB", *disk_flags(root / name), "--data-dir", root / name)
        assert "is in use" in refusal(cluster.add_node("1MiB", *disk_flags(root / name)))
        stop(node)
    before = subprocess.check_output("cksum */*", shell=True, cwd=root)
    for other in ("--disk", "--data-dir"):
        node = cluster.add_node("2MiB", *disk_flags(root / "a"), other, root / "b")
        assert "belong to different nodes" in refusal(node)
    assert subprocess.check_output("cksum */*", shell=True, cwd=root) == before


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ("--disk {0}", "needs a --disk-capacity"),
        ("--disk-capacity 1GiB", "need a --disk"),
        ("--disk {0} --disk-capacity 100", "76.0 KiB or more"),
        ("--disk {0} --disk-capacity 1MiB --disk-writes 0%", "--disk-writes is '0%'"),
        ("--disk {0} --disk-capacity 1MiB --disk-writes lots", "--disk-writes is 'lots'"),
        ("--disk {0} --disk {0} --disk-capacity 1MiB", "give each drive its own folder"),
        ("--disk {0}/file --disk-capacity 1MiB", "cannot use --disk"),
    ],
)
def test_a_mistake_in_the_flags_is_named(cluster, flags, message):
    root = quiet_folder(cluster)
    (root / "file").touch()
    assert message in refusal(cluster.add_node("1MiB", *flags.format(root).split()))


def test_status_and_metrics_show_hits_by_tier_and_wear(cluster, capsys):
    root = quiet_folder(cluster)
    node = cluster.node("1MiB", *disk_flags(root), "--metrics", scraped := cluster.address())
    assert Stored(replica := cluster.replica(2, 256), 256, node, at_once=32).hits(replica) == 256
    with urlopen(f"http://{scraped}/metrics") as page:
        metrics = dict(line.split() for line in page.read().decode().splitlines() if line[0] != "#")
    assert 128 <= float(metrics["kvpact_node_disk_hits_total"]) <= 256
    assert float(metrics["kvpact_node_disk_lifetime_bytes"]) > 256 * 8192
    assert main(["status", "--store", cluster.store, "--interval", "0.1"]) == 0
    shown = capsys.readouterr().out
    assert "1/1" in shown and "WEAR" in shown and "twice the disk would add 0.0 points" in shown


def test_the_savings_of_a_share_outlast_a_restart(cluster):
    """K916."""
    node = cluster.node("1MiB", *disk_flags(quiet_folder(cluster), writes="300%"))
    Stored(cluster.replica(2, 256), 256)
    await_commit()
    spare_bytes = node.stats().disk_spare_bytes
    node.process.terminate(), node.process.wait(), node.start()
    eventually(lambda: node.stats().disk_spare_bytes > spare_bytes / 2 > 0, 5)
