"""The files in /dev/shm prove a directory current through all that changes none of their bytes, and
never after a restore."""

import json
import mmap
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from durable import durable_node, files_of, put_header, remove_files_of, restart, witness_of
from raw import RawClient, block_id

from kvpact.identity import digest
from kvpact.wire.store_messages import ExecutorGreeting, Serial

A, OLD = block_id("a"), b"o" * 16

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it enters another network")


@pytest.fixture
def node(cluster, tmp_path):
    node = durable_node(cluster, tmp_path / "data")
    store(node, b"old")
    return node


def store(node, content):
    with RawClient(node.address) as client:
        client.store(A, content)


def served(node):
    with RawClient(node.address) as client:
        return client.get(A, 3)


@pytest.mark.parametrize("command", [["chmod", "600"], ["touch"], ["chown", str(os.geteuid())]])
def test_a_change_of_times_or_modes_loses_no_block(node, tmp_path, command):
    """On a disk, the kernel's write-back moves the times too."""
    time.sleep(0.05)  # file times are coarse
    subprocess.run([*command, *files_of(node.address), *(tmp_path / "data").iterdir()], check=True)
    restart(node)
    assert served(node) == b"old"


@pytest.mark.parametrize("removes_others", [False, True])
@pytest.mark.parametrize("since", ["a write", "a stand-in"])
def test_a_backup_of_all_files_of_a_running_node_does_not_pass_for_current(
    cluster, node, tmp_path, since, removes_others
):
    paths = [*files_of(node.address), *(tmp_path / "data").iterdir()]
    saved = {path: path.read_bytes() for path in paths}
    if since == "a write":
        store(node, b"new")
    node.kill()
    if since == "a stand-in":
        stand_in = cluster.add_node("1MiB", address=node.address)
        stand_in.start()
        stand_in.kill()
    for path in set(files_of(node.address)) - saved.keys() if removes_others else ():
        path.unlink()
    for path, content in saved.items():
        path.write_bytes(content)
    node.start()
    assert served(node) is None


def test_a_directory_of_format_4_opens_whole(node, tmp_path):
    node.kill()
    data, witness = tmp_path / "data", witness_of(node.address)
    header = json.loads((data / "kvpact.json").read_text()) | {"kvpact_data_version": 4}
    del header["seat"]
    put_header(data, text := json.dumps(header).encode())
    os.truncate(witness, 32)
    with open(witness, "r+b") as file, mmap.mmap(file.fileno(), 32) as mapped:
        mapped[0] = mapped[0]
        mapped[:16] = digest(digest(text), witness.stat().st_ino, witness.stat().st_ctime_ns)
    for content in (b"old", b"new"):
        restart(node)
        assert served(node) == content
        store(node, b"new")


def in_a_container(cluster, address, *flags):
    other = cluster.add_node("1MiB", *flags, address=address)
    network = 'ip link set lo up && ip address add 192.0.2.1/32 dev lo && exec "$@"'
    other.command[:0] = ["unshare", "-n", "sh", "-c", network, "sh"]
    other.start()
    return other


def run_beside(node, script, address=None, dialled=""):
    """In its network, with `client` linked to it."""
    opening = f"from raw import *; from kvpact.wire.store_messages import *; A = {A!r}\n"
    greeting = ExecutorGreeting(Serial(bytes(16), 1), address=dialled).encode() if dialled else b""
    secret = node.env.get("KVPACT_SECRET", "").encode()
    opening += f"client = RawClient({address or node.address!r}, {secret!r}, {greeting!r})\n"
    command = ["nsenter", "-n", "-t", str(node.process.pid), sys.executable, "-c", opening + script]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[1])


@needs_root
@pytest.mark.parametrize("durable", [False, True])
def test_containers_with_one_inner_address_keep_their_own_blocks_and_retirements(
    cluster, node, tmp_path, durable, own_network
):
    other = in_a_container(cluster, node.address, *["--data-dir", tmp_path / "other"] * durable)
    run_beside(other, f"client.store(A, b'own'); client.ask(Retire(1, {OLD!r}))")
    if durable:  # so it starts first
        other.kill()
        node.kill()
        other.start()
        run_beside(other, "assert client.get(A, 3) == b'own'")
    restart(node)
    assert served(node) == b"old"
    with RawClient(node.address) as client:
        client.store(A, b"new", generation=OLD)


def stand_in(cluster, node, tmp_path):
    """It starts empty in another container, while `node` is down."""
    node.kill()
    return in_a_container(cluster, node.address, "--data-dir", tmp_path / "other")


@needs_root
@pytest.mark.parametrize(
    "script", ["", "client.store(A, b'own')", f"client.ask(Retire(1, {OLD!r}))"]
)
def test_a_container_that_starts_empty_while_another_is_down_leaves_that_one_whole(
    cluster, node, tmp_path, own_network, script
):
    other = stand_in(cluster, node, tmp_path)
    run_beside(other, script)
    other.kill()
    node.start()
    assert served(node) == b"old"
    with RawClient(node.address) as client:
        client.store(A, b"new", generation=OLD)


@needs_root
@pytest.mark.parametrize("restarts", [False, True])
def test_a_stand_in_ends_the_proof_of_a_node_that_moves_with_its_callers(
    cluster, node, tmp_path, own_network, restarts
):
    """As in a pod, which has a new network each time."""
    other = stand_in(cluster, node, tmp_path)
    if restarts:
        restart(other)
    run_beside(other, "client.store(A, b'new')")
    back = in_a_container(cluster, node.address, "--data-dir", tmp_path / "data")
    run_beside(back, "assert client.get(A, 3) is None")


@needs_root
@pytest.mark.parametrize("called_at", ["its own address", "a proxy"])
def test_a_write_at_a_stand_ins_ip_address_ends_the_proof_unless_a_term_guards_it(
    cluster, tmp_path, own_network, called_at, monkeypatch
):
    monkeypatch.setenv("KVPACT_SECRET", "s")
    port = cluster.address().split(":")[1]
    cluster.callback(remove_files_of, address := f"0.0.0.0:{port}")
    flags, inner = ["--data-dir", tmp_path / "data"], f"192.0.2.1:{port}"
    first = in_a_container(cluster, address, *flags)
    run_beside(first, "client.store(A, b'old')", inner)
    first.kill()
    other = in_a_container(cluster, address)
    dialled = inner if called_at == "its own address" else "192.0.2.1:1"
    run_beside(other, "client.put(A, b'new')", inner, dialled)
    found = None if dialled == inner else b"old"
    back = in_a_container(cluster, address, *flags)
    run_beside(back, f"assert client.get(A, 3) == {found}", inner)


@pytest.fixture
def containers(cluster, tmp_path, own_network, monkeypatch):
    """Starts one with the directory of that name, runs a script beside it, and kills it."""
    monkeypatch.setenv("KVPACT_SECRET", "s")
    port = cluster.address().split(":")[1]
    cluster.callback(remove_files_of, address := f"0.0.0.0:{port}")

    def visit(name, script="", host="192.0.2.1"):
        node = in_a_container(cluster, address, "--data-dir", tmp_path / name)
        run_beside(node, script, f"{host}:{port}")
        node.kill()

    visit.address = address
    return visit


AS_PLACED = """
request = get_request(9, block_id("placed"), 3)
request.tenure = PLACED_IN_LIST
client.ask(request)
"""
STORES_BOTH = "client.store(A, b'old'); client.store(block_id('placed'), b'own')"


@needs_root
@pytest.mark.parametrize("host", ["192.0.2.1", "127.0.0.1"])
def test_a_plain_write_at_a_stand_in_costs_only_plain_keys(containers, host):
    containers("first", STORES_BOTH, host)
    containers("other", "client.store(A, b'new')", host)
    containers("first")
    has_placed = AS_PLACED + "assert client.slices == [b'own']\n"
    containers("first", has_placed + "assert not client.get(A, 3); client.store(A, b'3rd')", host)
    containers("first", has_placed + "assert client.get(A, 3) == b'3rd'", host)


@needs_root
@pytest.mark.parametrize("host", ["192.0.2.1", "127.0.0.1"])
def test_two_containers_that_take_turns_serve_no_replaced_write(containers, host):
    for name in ("first", "other") * 2 + ("first",):
        containers(name, "assert not client.get(A, 3); client.store(A, b'own')", host)


@needs_root
@pytest.mark.parametrize("host", ["192.0.2.1", "127.0.0.1"])
def test_a_retirement_after_a_plain_write_at_a_stand_in_ends_placed_keys_too(containers, host):
    containers("first", STORES_BOTH, host)
    containers("other", "client.store(A, b'new'); client.ask(Retire(1, GENERATION))", host)
    containers("first", AS_PLACED + "assert not client.slices", host)


@needs_root
@pytest.mark.parametrize("removes_others", [False, True])
def test_a_backup_takes_back_no_write_at_a_stand_in(containers, removes_others):
    containers("first", STORES_BOTH)
    saved = {path: path.read_bytes() for path in files_of(containers.address)}
    containers("other", "client.store(A, b'new')")
    for path in set(files_of(containers.address)) - saved.keys() if removes_others else ():
        path.unlink()
    for path, content in saved.items():
        path.write_bytes(content)
    containers("first", "assert not client.get(A, 3)")
