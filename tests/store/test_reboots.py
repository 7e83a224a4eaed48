"""The retirements of a fixed list outlast a reboot, and stay in their own store."""

import shutil
import uuid

import pytest
from durable import durable_node, remove_files_of, restart
from raw import RawClient, block_id

from kvpact import codes
from kvpact.identity import generation_id
from kvpact.store.directory import BOOT_ID
from kvpact.wire.store_messages import Retire

OLD, OLDER = generation_id("old"), generation_id("older")


def retire(node, generation):
    with RawClient(node.address) as client:
        client.ask(Retire(1, generation))


def is_retired(node, generation):
    with RawClient(node.address) as client:
        client.put(block_id("a"), b"old", generation=generation)
        return client.last.codes == bytes([codes.RETIRED])


def empty(node, data):
    node.kill()
    remove_files_of(node.address)
    shutil.rmtree(data, ignore_errors=True)


@pytest.mark.parametrize("durable", [False, True])
def test_they_outlast_reboots_and_not_an_emptying(cluster, tmp_path, own_network, durable):
    data, boot_id = tmp_path / "tmpfs", tmp_path / "boot_id"
    boot_id.write_text(f"{uuid.uuid4()}\n")
    node = cluster.add_node("1MiB", *["--data-dir", data] * durable)
    cluster.callback(remove_files_of, node.address)
    booted = f'mount --bind {boot_id} {BOOT_ID} && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", booted, "sh"]
    node.start()

    def reboot():
        empty(node, data)
        boot_id.write_text(f"{uuid.uuid4()}\n")
        node.start()

    for generation in (OLDER, OLD):
        retire(node, generation)
    for event in (reboot, lambda: restart(node), reboot):
        event()
        assert is_retired(node, OLDER) and is_retired(node, OLD)
    empty(node, data)
    node.start()
    reboot()
    assert not is_retired(node, OLD)


def test_a_cache_folder_that_cannot_be_written_stops_no_retirement(cluster, capfd):
    retire(node := cluster.node(env={"XDG_CACHE_HOME": "/dev/null"}), OLD)
    restart(node)
    assert is_retired(node, OLD)
    assert "set XDG_CACHE_HOME" in capfd.readouterr().err


def test_a_directory_from_another_address_spreads_only_later_ones(cluster, tmp_path):
    retire(spare := durable_node(cluster, tmp_path), OLDER)
    spare.kill()
    moved, other = durable_node(cluster, tmp_path), cluster.node()
    retire(moved, OLD)
    for flags in ([], [], ["--capacity", "2MiB"]):  # it resumes, and then starts empty
        moved.command += flags
        restart(moved)
        cluster.replica(ranks=1, store=f"{moved.address},{other.address}").close()
        assert is_retired(moved, OLDER) and not is_retired(other, OLDER)
    assert is_retired(other, OLD)


@pytest.mark.parametrize("restarts", [False, True])
def test_one_that_is_retired_again_at_the_new_address_spreads(cluster, tmp_path, restarts):
    retire(spare := durable_node(cluster, tmp_path), OLD)
    spare.kill()
    moved, other = durable_node(cluster, tmp_path), cluster.node()
    retire(moved, OLD)
    if restarts:
        restart(moved)
    cluster.replica(ranks=1, store=f"{moved.address},{other.address}").close()
    assert is_retired(other, OLD)
