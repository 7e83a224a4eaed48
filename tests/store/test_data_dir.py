"""`kvpact store --data-dir`, on real processes."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from array import array
from functools import partial
from pathlib import Path

import pytest
from cluster import StoreNode, eventually
from durable import durable_node, flip, put_header, restart, retired_copy_of, witness_of
from indexes import served
from raw import RawClient, block_id
from xxhash import xxh3_64_intdigest

from kvpact import Reason, codes
from kvpact.identity import digest
from kvpact.linux import birth_time
from kvpact.store import directory, seats, witness
from kvpact.store.directory import DataDirectory
from kvpact.wire.stamps import first_stamp
from kvpact.wire.store_messages import Offload, Retire, Settle

A, B, C = map(block_id, "abc")
OLD = b"o" * 16


@pytest.fixture
def data(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def node(cluster, data):
    return durable_node(cluster, data)


def refusal(*flags):
    command = [sys.executable, "-m", "kvpact", "store", "--listen", "127.0.0.1:0", *flags]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 2 and "Traceback" not in done.stderr, done.stderr
    return done.stderr


def test_replicas_reload_their_blocks_from_a_restarted_node(cluster, node):
    replica = cluster.replica(2, 4, 40_000)
    keys = [b"a", b"b", b"c"]
    for slot in range(3):
        replica.fill(slot, slot)
    assert all(replica.run("offload", keys, range(3)).ok)
    eventually(lambda: node.stats().blocks == 3)
    restart(node)
    eventually(lambda: all(replica.run("reload", keys, [3, 2, 1]).ok))
    assert all(replica.holds(3 - label, label) for label in range(3))


def test_a_damaged_block_is_a_miss(cluster, node, data):
    replica = cluster.replica(1)
    replica.fill(0, "x")
    assert all(replica.run("offload", [b"a"], [0]).ok)
    eventually(lambda: node.stats().blocks == 1)
    node.kill()
    with open(data / "kvpact.blocks", "r+b") as file:
        file.write(b"damage")
    node.start()
    eventually(lambda: replica.run("reload", [b"a"], [1]).reasons == (Reason.CHECKSUM,))


def test_a_write_in_doubt_hides_the_earlier_one_across_a_restart(node):
    with RawClient(node.address) as client:
        for block in (A, B, C):
            client.store(block, b"old")
        client.put(A, b"complete, with no verdict")
        client.settle(client.put(B, b"aborted"), codes.CANCELLED)
        client.put(C, b"one slice of two", ranks=2)
    for _ in range(2):
        restart(node)
        with RawClient(node.address) as client:
            assert [client.get(block, 3) for block in (A, B, C)] == [None, b"old", b"old"]


@pytest.mark.slow
def test_a_kill_at_any_moment_costs_only_the_write_in_doubt(node):
    rng, blocks = random.Random(0), [block_id(n) for n in range(20)]
    allowed = {block: {None} for block in blocks}
    for _ in range(40):
        with RawClient(node.address) as client:
            for block in blocks:
                found = client.get(block, 20_000)
                assert found in allowed[block]
                allowed[block] = {found}
            threading.Timer(rng.uniform(0.005, 0.05), node.process.kill).start()
            with contextlib.suppress(ConnectionError):
                while True:
                    block, data = rng.choice(blocks), rng.randbytes(20_000)
                    allowed[block].add(None)
                    tag = client.put(block, data)
                    allowed[block] = {None, data}
                    client.settle(tag)
                    allowed[block] = {data}
        restart(node)
    assert node.stats().blocks >= 15


def test_a_clean_stop_keeps_blocks_too(node):
    with RawClient(node.address) as client:
        client.store(A, b"old")
    node.process.send_signal(signal.SIGTERM)
    assert node.process.wait(10) == 0
    restart(node)
    with RawClient(node.address) as client:
        assert client.get(A, 3) == b"old"


def test_a_clean_stop_takes_no_more_writes_and_waits_for_the_verdicts_on_complete_ones(node):
    with RawClient(node.address) as client:
        tag = client.put(A, b"new")
        node.process.send_signal(signal.SIGTERM)

        def refuses():
            client.put(B, b"late", ranks=2)
            return client.last.codes == bytes([codes.NODE_UNHEALTHY])

        eventually(refuses)
        client.ask(Settle(tag, bytes([codes.STORED]), id=1))
    assert node.process.wait(10) == 0
    restart(node)
    with RawClient(node.address) as client:
        assert client.get(A, 3) == b"new"


@pytest.mark.parametrize("proof", ["kept", "lost"])
def test_a_generation_stays_retired(node, proof):
    with RawClient(node.address) as client:
        client.store(A, b"old", generation=OLD)
        client.ask(Retire(1, OLD))
    if proof == "lost":
        witness_of(node.address).unlink()
    restart(node)
    with RawClient(node.address) as client:
        assert client.get(A, 3) is None
        client.put(A, b"old", generation=OLD)
        assert client.last.codes == bytes([codes.RETIRED])


def is_retired(node, generation):
    with RawClient(node.address) as client:
        client.put(A, b"old", generation=generation)
        return client.last.codes == bytes([codes.RETIRED])


def restore_over(node, data, backup):
    shutil.copytree(backup, data, dirs_exist_ok=True)


def restore_instead(node, data, backup):
    shutil.rmtree(data)
    shutil.copytree(backup, data)


RETIREMENT_LOSSES = {
    "restored over": restore_over,
    "restored instead": restore_instead,
    "restored after a plain node": lambda n, d, b: (serve_with_another(n), restore_over(n, d, b)),
    "list damaged": lambda n, d, b: flip(d / "kvpact.retired", 0),
    "list removed": lambda n, d, b: (d / "kvpact.retired").unlink(),
    "copy lost, and then restored": lambda n, d, b: (
        retired_copy_of(n.address).unlink(),
        n.start(),
        n.kill(),
        restore_over(n, d, b),
    ),
}


@pytest.mark.parametrize("loss", RETIREMENT_LOSSES)
def test_a_generation_stays_retired_when_the_directory_forgets_it(node, data, loss):
    backup, generations = data.with_name("backup"), [OLD, b"p" * 16]
    with RawClient(node.address) as client:
        client.store(A, b"old", generation=OLD)
        shutil.copytree(data, backup)
        for generation in generations:
            client.ask(Retire(1, generation))
    node.kill()
    RETIREMENT_LOSSES[loss](node, data, backup)
    node.start()
    assert all(is_retired(node, generation) for generation in generations)
    retired_copy_of(node.address).unlink()
    restart(node)
    assert all(is_retired(node, generation) for generation in generations)


def test_a_new_directory_does_not_inherit_the_retirements_of_its_address(node, data):
    with RawClient(node.address) as client:
        client.ask(Retire(1, OLD))
    node.kill()
    shutil.rmtree(data)
    node.start()
    witness_of(node.address).unlink()
    restart(node)
    assert not is_retired(node, OLD)


def restore_with_witness(node, data, put_back):
    saved = shutil.copy2(witness_of(node.address), data.with_name("witness"))
    restore_in_place(node, data)
    put_back(saved, witness_of(node.address))


def copy_to_new_file(source, target):
    target.unlink()
    shutil.copy2(source, target)


def restore_in_place(node, data, names=directory.FILES):
    saved = {name: (data / name).read_bytes() for name in names}
    node.start()
    with RawClient(node.address) as client:
        client.store(A, b"new")
    node.kill()
    for name, content in saved.items():
        with open(data / name, "r+b") as file:
            file.write(content)


def serve_with_another(node, *flags):
    other = StoreNode(node.address, "1MiB", *flags)
    other.kill()


def copy(data, **options):
    data.rename(data.with_name("original"))
    shutil.copytree(data.with_name("original"), data, **options)


def edit_header(data, **changes):
    put_header(data, json.dumps(json.loads((data / "kvpact.json").read_text()) | changes).encode())


DOUBTS = {
    "reboot": (lambda n, d: edit_header(d, boot_id="an earlier boot"), "rebooted"),
    "copy": (lambda n, d: copy(d), "is a copy"),
    "linked copy": (lambda n, d: copy(d, copy_function=os.link), "is a copy"),
    "restored in place": (restore_in_place, "restored from an earlier copy"),
    "witness rewritten too": (partial(restore_with_witness, put_back=shutil.copyfile), "copy"),
    "witness and its times too": (partial(restore_with_witness, put_back=shutil.copy2), "copy"),
    "witness replaced too": (partial(restore_with_witness, put_back=copy_to_new_file), "copy"),
    "plain node between": (lambda n, d: serve_with_another(n), "another node has served"),
    "durable node between": (
        lambda n, d: serve_with_another(n, "--data-dir", d.with_name("other")),
        "another node has served",
    ),
    "flipped record": (lambda n, d: flip(d / "kvpact.ledger", (1 << 14) + 9), "damaged"),
    "flipped retired": (lambda n, d: flip(d / "kvpact.retired", 0), "damaged"),
    "short blocks": (lambda n, d: os.truncate(d / "kvpact.blocks", 10), "kvpact.blocks"),
    "no ledger": (lambda n, d: (d / "kvpact.ledger").unlink(), "kvpact.ledger"),
    "cut header": (lambda n, d: os.truncate(d / "kvpact.json", 30), "kvpact.json"),
    "other capacity": (lambda n, d: n.command.extend(["--capacity", "2MiB"]), "capacity was"),
}


@pytest.mark.parametrize("doubt", DOUBTS)
def test_a_node_that_cannot_prove_its_data_starts_empty_and_says_why(node, data, capfd, doubt):
    cause, words = DOUBTS[doubt]
    (data / "notes.txt").write_text("mine")
    with RawClient(node.address) as client:
        client.store(A, b"old")
    node.kill()
    cause(node, data)
    capfd.readouterr()
    node.start()
    assert words in capfd.readouterr().err.partition("starting empty")[2]
    with RawClient(node.address) as client:
        assert client.get(A, 3) is None
    assert (data / "notes.txt").read_text() == "mine"


def test_two_nodes_cannot_share_a_directory(node, data):
    with RawClient(node.address) as client:
        client.store(A, b"old")
        assert "another node is using" in refusal("--data-dir", data)
        assert client.get(A, 3) == b"old"


def test_a_refusal_at_start_loses_nothing(node, data):
    with RawClient(node.address) as client:
        client.store(A, b"old")
    node.kill()
    assert "TiB of space" in refusal("--data-dir", data, "--capacity", "4000TiB")
    header = (data / "kvpact.json").read_bytes()
    edit_header(data, kvpact_data_version=6)
    assert "format version 6" in refusal("--data-dir", data)
    (data / "kvpact.json").write_bytes(header)
    node.start()
    with RawClient(node.address) as client:
        assert client.get(A, 3) == b"old"


def test_too_little_memory_is_an_error_at_start():
    assert "bytes of memory" in refusal("--capacity", "4000TiB")


@pytest.fixture
def listener(monkeypatch):
    """For opening directories in this process, with a folder of their own for witnesses."""
    with (
        tempfile.TemporaryDirectory(dir=seats.FOLDER) as folder,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        monkeypatch.setattr(seats, "FOLDER", Path(folder))
        yield listener


def reopen(data, listener):
    with DataDirectory(data, 4096, listener) as opened:
        return opened.index


def test_files_that_are_not_its_own_are_left_alone(data, listener, tmp_path):
    data.mkdir()
    (data / "kvpact.json").write_text('{"my": "settings"}')
    with pytest.raises(ValueError, match="is not a store node's"):
        reopen(data, listener)
    (data / "kvpact.json").rename(tmp_path / "mine")
    (data / "kvpact.blocks").symlink_to(tmp_path / "mine")
    with pytest.raises(ValueError, match="not a plain file"):
        reopen(data, listener)
    with pytest.raises(ValueError, match="not a directory"):
        reopen(tmp_path / "mine", listener)
    assert (data / "kvpact.blocks").read_text() == '{"my": "settings"}'


def test_a_disk_that_fills_during_the_start_is_left_as_it_was(data, listener, monkeypatch):
    def full(*_):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(os, "posix_fallocate", full)
    with pytest.raises(OSError, match=r"cannot make the files in .*No space left"):
        reopen(data, listener)
    assert not (data / "kvpact.blocks").exists()


def test_a_wildcard_and_a_single_address_revoke_each_other(listener):
    port = listener.getsockname()[1]
    names = [f"{port}-0.0.0.0", f"{port}-::", f"{port}-127.0.0.2", f"{port}-x", "1-127.0.0.1"]
    for name in names:
        (seats.FOLDER / f"kvpact-witness-{name}").touch()
    witness.revoke_witnesses(listener)
    left = {path.name.removeprefix("kvpact-witness-") for path in seats.FOLDER.iterdir()}
    assert left == set(names[2:])


def publish(index, block):
    offload = Offload(b"t" * 16, b"g" * 16, 3, 2, 600)
    index.clock_s = 7.5
    staging = index.begin(offload, 0, b"i" * 16)
    for rank in range(2):
        index.staged(index.stage(staging, [1], [block], rank, 0), array("Q", [0xA0 + rank]))
    index.settle(offload.tag, bytes([codes.ABSENT, codes.STORED, codes.ABSENT]))


def ledger_of(mark, record):
    cells = 1 << 14
    return bytes([mark]).ljust(cells, b"\0") + (b"\xff" * 4 + record).ljust(128 * cells, b"\0")


def test_format_version_5(data, listener):
    """Written from the two modules' descriptions. If it fails, the format needs a new version."""
    with DataDirectory(data, 4096, listener) as opened:
        publish(opened.index, A)
        opened.index.retire(OLD)
    assert {p.name: (p.stat().st_mode & 0o777) for p in data.iterdir()} == {
        f"kvpact.{name}": 0o600
        for name in ("json", "blocks", "ledger", "retired", "checks", "terms")
    }
    text = (data / "kvpact.json").read_bytes()
    header = json.loads(text)
    inodes = [p.stat().st_ino for p in (data, data / "kvpact.blocks", data / "kvpact.ledger")]
    assert len(bytes.fromhex(header.pop("nonce"))) == 16
    assert header == {
        "kvpact_data_version": 5,
        "capacity_bytes": 4096,
        "address": f"127.0.0.1:{listener.getsockname()[1]}",
        "boot_id": Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
        "inodes": [data.stat().st_dev, *inodes],
        "first_stamps": [],
        "fixed_address": False,
        "seat": 0,
    }
    assert (data / "kvpact.blocks").stat().st_size == 4096
    assert (data / "kvpact.retired").read_bytes() == OLD.ljust(1 << 20, b"\0")
    body = b"g" * 16 + b"i" * 16 + struct.pack("<QHdI", 600, 2, 7.5, 0) + A
    body += struct.pack("<QQQQ", 0, first_stamp(b"t" * 16) + 1, 0xA0, 0xA1)
    body += b"t" * 16 + struct.pack("<Q", 1 * 65_536 + 3)
    record = (b"\1" + b"\1\0\1\0" + body).ljust(248, b"\0")  # it was in doubt in its first state
    body, cells = record[5:], (1 << 14) + 5
    marks, rest = bytes([3]).ljust(cells, b"\0"), bytes(128 * (cells - 2))
    two_cells = struct.pack("<I", 1) + record[:124] + b"\xff" * 4 + record[124:]
    assert (data / "kvpact.ledger").read_bytes() == marks + two_cells + rest
    ledger_digest = xxh3_64_intdigest(b"\1\0", xxh3_64_intdigest(body, 1)) ^ xxh3_64_intdigest(OLD)
    path, digests = witness.witness_path(listener), struct.pack("<QQ", ledger_digest, ledger_digest)
    tally = path.with_name(path.name.replace("witness", "tally") + "@2")
    files = [number for each in (path, tally) for number in (each.stat().st_ino, birth_time(each))]
    assert path.read_bytes()[:-8] == digest(digest(text), *files) + digests + struct.pack(
        "<QQ", 0, 2
    )
    header = json.loads(text) | {"kvpact_data_version": 2}  # the rest is as release 0.2 wrote it
    del header["first_stamps"], header["fixed_address"]
    put_header(data, text := json.dumps(header).encode())
    path.write_bytes(digest(text) + digests)
    assert served(reopen(data, listener), [A]) and path.read_bytes()[:16] != digest(text)
    assert served(reopen(data, listener), [A])


def test_a_directory_starts_empty_if_its_plain_keys_would_get_their_old_names_back(data, listener):
    with DataDirectory(data, 4096, listener) as opened:
        publish(opened.index, A)
    with DataDirectory(data, 4096, listener, fixed_address=True) as opened:
        assert not served(opened.index, [A])


def test_a_directory_of_format_version_1_opens_whole_and_stays_correct(node, data):
    """The bytes are those that pinned version 1, with the block in two extents."""
    node.kill()
    edit_header(data, kvpact_data_version=1)
    numbers = (1 << 62, 600, 1, 1, 3, 1, 2, 0xA0, 1024, 512, 0, 512)
    record = (A + b"g" * 16 + struct.pack("<QQQHHHIQQQQQ", *numbers)).ljust(124, b"\0")
    ledger_digest, content = xxh3_64_intdigest(record, 1) ^ xxh3_64_intdigest(OLD), os.urandom(600)
    for path, written in {
        data / "kvpact.ledger": ledger_of(1, record),
        data / "kvpact.retired": OLD,
        data / "kvpact.blocks": content[512:].ljust(1024) + content[:512],
        witness_of(node.address): digest((data / "kvpact.json").read_bytes())
        + struct.pack("<QQ", ledger_digest, ledger_digest),
    }.items():
        with open(path, "r+b") as file:
            file.write(written)
    os.truncate(witness_of(node.address), 32)
    os.truncate(data / "kvpact.ledger", len(ledger_of(1, record)))
    for _ in range(2):
        restart(node)
        with RawClient(node.address) as client:
            client.store(B, bytes(2000))
            client.settle(client.put(A, b"aborted"), codes.CANCELLED)
            assert client.get(A, 600) == content
            client.put(C, b"retired", generation=OLD)
            assert client.last.codes == bytes([codes.RETIRED])
    assert json.loads((data / "kvpact.json").read_text())["kvpact_data_version"] == 5
    with RawClient(node.address) as client:
        client.put(A, b"complete, with no verdict")
    restart(node)
    with RawClient(node.address) as client:
        assert (client.get(A, 3), client.get(B, 2000)) == (None, bytes(2000))


def test_the_mapped_files_are_marked_to_be_written_in_place_while_still_empty(
    data, listener, monkeypatch
):
    """btrfs ignores the mark later, and would need new space for each write."""
    marked = []
    monkeypatch.setattr(directory, "write_in_place", lambda fd: marked.append(os.fstat(fd)))
    reopen(data, listener)
    inodes = [(data / name).stat().st_ino for name in (directory.BLOCKS, directory.LEDGER)]
    assert [(status.st_ino, status.st_size) for status in marked] == [(n, 0) for n in inodes]


def test_resuming_allocates_only_what_is_missing(data, listener, monkeypatch):
    """Allocating takes time in proportion to the capacity."""
    reopen(data, listener)
    sizes, allocate = [], os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", lambda *a: (sizes.append(a[2]), allocate(*a)))
    reopen(data, listener)
    assert not sizes
    os.truncate(data / "kvpact.blocks", 0)
    os.truncate(data / "kvpact.blocks", 4096)
    reopen(data, listener)
    assert sizes == [4096]


def test_mangled_files_never_stop_a_start_or_change_what_is_served(data, listener, tmp_path):
    rng, kept = random.Random(0), 0
    for _ in range(60):
        shutil.rmtree(data, ignore_errors=True)
        with DataDirectory(data, 4096, listener) as opened:
            publish(opened.index, A)
            before = served(opened.index, [A])
        path = rng.choice([*sorted(data.iterdir()), witness.witness_path(listener)])
        with open(path, "r+b") as file:
            file.seek(rng.choice([0, 20, 30, 1 << 14]) + rng.randrange(100) * rng.randrange(2))
            if rng.random() < 0.2:
                file.truncate()
            else:
                file.write(rng.choice([b"\0", b"\xff", b"[" * 5000, rng.randbytes(9)]))
        if found := served(reopen(data, listener), [A]):
            kept += 1
            assert found == before
    assert 0 < kept < 40
