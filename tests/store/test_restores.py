"""What an operator does to a data directory costs no right answer, and a failed start no block."""

import json
import subprocess
import sys
import time

import pytest
from durable import durable_node, put_header, unseal, witness_of
from raw import RawClient, block_id

A = block_id("a")


def store(node, content):
    with RawClient(node.address) as client:
        client.store(A, content)
    node.kill()


def served(node):
    node.start()
    with RawClient(node.address) as client:
        return client.get(A, 3)


def as_left_by_release_0_2(node, data):
    header = json.loads((data / "kvpact.json").read_text()) | {"kvpact_data_version": 2}
    put_header(data, text := json.dumps(header).encode())
    unseal(witness_of(node.address), text)


@pytest.mark.parametrize("tidied", [False, True])
@pytest.mark.parametrize("for_witness", ["-r", "-a"])
@pytest.mark.parametrize("for_directory", ["-r", "-a"])
def test_a_backup_from_before_witnesses_were_sealed_does_not_pass_for_current(
    cluster, tmp_path, for_directory, for_witness, tidied
):
    data, backup = tmp_path / "data", tmp_path / "backup"
    node = durable_node(cluster, data)
    witness = witness_of(node.address)
    store(node, b"old")
    as_left_by_release_0_2(node, data)
    backup.mkdir()
    subprocess.run(["cp", "-a", data, witness, backup], check=True)
    assert served(node) == b"old"
    store(node, b"new")

    time.sleep(0.05)  # file times are coarse
    subprocess.run(["cp", for_directory, backup / data.name, tmp_path], check=True)
    subprocess.run(["cp", for_witness, backup / witness.name, witness], check=True)
    if tidied:  # which moves the directory's own time
        (data / "kvpact.terms").unlink()
    assert served(node) is None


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


def test_a_start_with_no_room_for_a_witness_loses_no_block(cluster, tmp_path, own_network):
    node = durable_node(cluster, tmp_path)
    store(node, b"old")
    fill = 'mount -t tmpfs -o size=4k tmpfs /dev/shm && echo >/dev/shm/full && exec "$@"'
    full = ["unshare", "-rm", "sh", "-c", fill, "sh", sys.executable, "-m", "kvpact"]
    flags = ["--listen", cluster.address(), "--data-dir", tmp_path, "--capacity", "1MiB"]
    failed = subprocess.run([*full, "store", *flags], capture_output=True, text=True, timeout=30)
    assert "/dev/shm is full" in failed.stderr
    assert served(node) == b"old"
