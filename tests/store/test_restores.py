"""What an operator does to a data directory costs no right answer, and a failed start no block."""

import os
import subprocess
import sys

import pytest
from durable import durable_node
from raw import RawClient, block_id

A = block_id("a")


def store(node, content):
    with RawClient(node.address) as client:
        stamp = client.store(A, content)
    node.kill()
    return stamp


def served(node, stamp=0):
    node.start()
    with RawClient(node.address) as client:
        return client.get(A, 3, stamp)


@pytest.mark.parametrize("command", [["chmod", "600"], ["touch"], ["chown", str(os.geteuid())]])
def test_a_change_of_times_or_modes_loses_no_block(cluster, tmp_path, command):
    node = durable_node(cluster, tmp_path)
    store(node, b"old")
    subprocess.run([*command, *tmp_path.iterdir()], check=True)
    assert served(node) == b"old"


@pytest.mark.parametrize("copy", ["-r", "-a"])
@pytest.mark.parametrize("of_a_running_node", [False, True])
def test_a_backup_has_its_own_write_and_gives_it_for_no_other(
    cluster, tmp_path, copy, of_a_running_node
):
    data, backup = tmp_path / "data", tmp_path / "backup"
    node = durable_node(cluster, data)
    old = store(node, b"old")
    if of_a_running_node:
        node.start()
    subprocess.run(["cp", "-a", data, backup], check=True)
    if not of_a_running_node:
        node.start()
    with RawClient(node.address) as client:
        client.store(block_id("evicts it"), bytes(1 << 20))
    new = store(node, b"new")

    subprocess.run(["cp", copy, "-T", backup, data], check=True)
    assert served(node, new) is None
    node.kill()
    assert served(node, old) == b"old"


@pytest.mark.parametrize("limit", ["-v 1000000", "-f 100000"])
def test_a_start_that_a_limit_of_the_process_ends_loses_no_block(cluster, tmp_path, limit):
    node = durable_node(cluster, tmp_path)
    store(node, b"old")
    flags = ["--listen", node.address, "--data-dir", tmp_path, "--capacity", "1GiB"]
    limited = ["sh", "-c", f'ulimit {limit} && exec "$@"', "sh", sys.executable, "-m", "kvpact"]
    failed = subprocess.run([*limited, "store", *flags], capture_output=True, text=True, timeout=30)
    assert failed.returncode == 2
    assert served(node) == b"old"
    assert f"ulimit {limit.split()[0]}" in failed.stderr


def test_a_start_with_no_room_for_a_thread_loses_no_block(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    store(node, b"old")
    flags = ["--listen", node.address, "--data-dir", tmp_path, "--capacity", "2MiB", "--metrics=0"]
    limits = 'ulimit -v 4000000 && ulimit -s 4000000 && exec "$@"'
    command = ["sh", "-c", limits, "sh", sys.executable, "-m", "kvpact", "store", *flags]
    failed = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert served(node) == b"old"
    assert failed.returncode == 2 and "ulimit -v" in failed.stderr


def test_a_node_needs_no_room_in_dev_shm(cluster, tmp_path, own_network):
    node = durable_node(cluster, tmp_path)
    store(node, b"old")
    fill = 'mount -t tmpfs -o size=4k tmpfs /dev/shm && echo >/dev/shm/full && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", fill, "sh"]
    assert served(node) == b"old"
