"""`kvpact store --data-dir`, on real processes."""

import contextlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
from array import array

import pytest
from cluster import StoreNode, eventually
from durable import durable_node, flip, opened, restart
from indexes import part_of, served
from raw import RawClient, block_id, is_retired, retire
from xxhash import xxh3_64_intdigest

from kvpact import Reason
from kvpact.keys.identity import digest
from kvpact.node.volume import directory
from kvpact.node.volume.directory import DataDirectory
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload, Settle
from kvpact.protocol.revocations import retirement
from kvpact.protocol.stamps import first_stamp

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


def test_only_its_exact_key_gets_a_write_in_doubt_across_a_restart(node):
    with RawClient(node.address) as client:
        tags = [client.put(A, b"one"), client.put(B, b"two"), client.put(C, b"six", ranks=2)]
        client.settle(tags[1], codes.CANCELLED)
    for _ in range(2):
        restart(node)
        with RawClient(node.address) as client:
            asked = zip((A, B, C), map(first_stamp, tags), strict=True)
            assert [client.get(block, 3, stamp) for block, stamp in asked] == [b"one", None, None]
            assert [client.get(block, 3) for block in (A, B, C)] == [None] * 3


@pytest.mark.slow
def test_a_kill_at_any_moment_loses_no_complete_write(cluster, data):
    """Nor a verdict that the node has confirmed, which any key but an exact one needs."""
    node, rng = durable_node(cluster, data, "256MiB"), random.Random(0)
    written, confirmed = [], set()

    def assert_kept(writes):
        for block, stamp, content in writes:
            with RawClient(node.address) as client:
                assert client.get(block, 20_000, stamp) == content
                assert block not in confirmed or client.get(block, 20_000) == content

    for _ in range(40):
        with RawClient(node.address) as client:
            threading.Timer(rng.uniform(0.005, 0.05), node.process.kill).start()
            with contextlib.suppress(ConnectionError):
                while True:
                    block, content = rng.randbytes(16), rng.randbytes(20_000)
                    tag = client.put(block, content)
                    written.append((block, first_stamp(tag), content))
                    client.settle(tag)
                    confirmed.add(block)
        restart(node)
        assert_kept(written[-5:])
    assert len(confirmed) >= 15
    assert_kept(written)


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


def restore_over(node, data, backup):
    shutil.copytree(backup, data, dirs_exist_ok=True)


def restore_instead(node, data, backup):
    shutil.rmtree(data)
    shutil.copytree(backup, data)


def serve_with_another(node, *flags):
    StoreNode(node.address, "1MiB", *flags).kill()


def lose_the_cache_folder():
    shutil.rmtree(os.path.join(os.environ["XDG_CACHE_HOME"], "kvpact"))


RETIREMENT_LOSSES = {
    "none": lambda n, d, b: None,
    "restored over": restore_over,
    "restored instead": restore_instead,
    "restored after a plain node": lambda n, d, b: (serve_with_another(n), restore_over(n, d, b)),
    "log damaged": lambda n, d, b: flip(d / "kvpact.log", 20),
    "log removed": lambda n, d, b: (d / "kvpact.log").unlink(),
    "spare lost, and then restored": lambda n, d, b: (
        lose_the_cache_folder(),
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
        retire(node.address, generation)
    node.kill()
    RETIREMENT_LOSSES[loss](node, data, backup)
    for _ in range(2):
        node.start()
        with RawClient(node.address) as client:
            assert client.get(A, 3) is None
        assert all(is_retired(node.address, generation) for generation in generations)
        node.kill()
        lose_the_cache_folder()


def test_a_new_directory_does_not_inherit_the_retirements_of_its_address(node, data):
    retire(node.address, OLD)
    node.kill()
    shutil.rmtree(data)
    node.start()
    assert not is_retired(node.address, OLD)


def restore_in_place(node, data, names=directory.FILES):
    saved = {name: (data / name).read_bytes() for name in names}
    node.start()
    with RawClient(node.address) as client:
        client.store(B, b"new")
    node.kill()
    for name, content in saved.items():
        with open(data / name, "r+b") as file:
            file.write(content)


def copy(data, **options):
    data.rename(data.with_name("original"))
    shutil.copytree(data.with_name("original"), data, **options)


def edit_header(data, **changes):
    header = data / "kvpact.json"
    header.write_text(json.dumps(json.loads(header.read_text()) | changes))


def id_in(data):
    return json.loads((data / "kvpact.json").read_text())["id"]


CHANGES = {
    "copy": lambda n, d: copy(d),
    "linked copy": lambda n, d: copy(d, copy_function=os.link),
    "restored in place": restore_in_place,
    "plain node between": lambda n, d: serve_with_another(n),
    "durable node between": lambda n, d: serve_with_another(n, "--data-dir", d.with_name("other")),
}


@pytest.mark.parametrize("address", ["same", "new"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_node_is_its_directory(cluster, node, data, change, address):
    with RawClient(node.address) as client:
        stamp, first_id = client.store(A, b"old"), id_in(data)
    node.kill()
    CHANGES[change](node, data)
    if address == "new":
        node = durable_node(cluster, data)
    else:
        node.start()
    with RawClient(node.address) as client:
        assert (client.get(A, 3), client.get(A, 3, stamp)) == (b"old", b"old")
        assert client.get(A, 3, stamp + 1) is client.get(B, 3) is None
    assert id_in(data) == first_id


DOUBTS = {
    "flipped record": (lambda n, d: flip(d / "kvpact.ledger", (1 << 14) + 1280 + 9), "damaged"),
    "ledger left behind": (lambda n, d: restore_in_place(n, d, ["kvpact.ledger"]), "damaged"),
    "digest left behind": (lambda n, d: restore_in_place(n, d, ["kvpact.digest"]), "damaged"),
    "flipped log": (lambda n, d: flip(d / "kvpact.log", 0), "kvpact.log"),
    "cut log": (lambda n, d: os.truncate(d / "kvpact.log", 64), "kvpact.log"),
    "short blocks": (lambda n, d: os.truncate(d / "kvpact.blocks", 10), "kvpact.blocks"),
    "no ledger": (lambda n, d: (d / "kvpact.ledger").unlink(), "kvpact.ledger"),
    "cut header": (lambda n, d: os.truncate(d / "kvpact.json", 30), "kvpact.json"),
}


@pytest.mark.parametrize("doubt", DOUBTS)
def test_a_node_that_cannot_trust_its_data_starts_empty_and_says_why(node, data, capfd, doubt):
    (cause, words), first_id, errors = DOUBTS[doubt], id_in(data), []
    (data / "notes.txt").write_text("mine")
    with RawClient(node.address) as client:
        client.store(A, b"old")
    node.kill()
    cause(node, data)
    capfd.readouterr()
    node.start()
    eventually(lambda: errors.append(capfd.readouterr().err) or "starting empty" in "".join(errors))
    assert words in "".join(errors).partition("starting empty")[2]
    with RawClient(node.address) as client:
        assert client.get(A, 3) is None
    assert (data / "notes.txt").read_text() == "mine"
    assert (id_in(data) == first_id) == (doubt != "cut header")


def test_two_nodes_cannot_share_a_directory(node, data):
    with RawClient(node.address) as client:
        client.store(A, b"old")
        assert "another node is using" in refusal("--data-dir", data)
        shutil.copytree(data, linked := data.with_name("linked"), copy_function=os.link)
        assert "another node is using" in refusal("--data-dir", linked, "--capacity", "1MiB")
        assert client.get(A, 3) == b"old"


def test_a_refusal_at_start_loses_nothing(node, data):
    with RawClient(node.address) as client:
        client.store(A, b"old")
    node.kill()
    assert "TiB of space" in refusal("--data-dir", data, "--capacity", "4000TiB")
    header = (data / "kvpact.json").read_bytes()
    edit_header(data, kvpact_data_version=12)
    assert "format version 12" in refusal("--data-dir", data)
    (data / "kvpact.json").write_bytes(header)
    node.start()
    with RawClient(node.address) as client:
        assert client.get(A, 3) == b"old"


def test_too_little_memory_is_an_error_at_start():
    assert "bytes of memory" in refusal("--capacity", "4000TiB")


def reopen(data):
    with opened(data, 4096) as index:
        return index


def test_files_that_are_not_its_own_are_left_alone(data, tmp_path):
    data.mkdir()
    (data / "kvpact.json").write_text('{"my": "settings"}')
    with pytest.raises(ValueError, match="is not a store node's"):
        reopen(data)
    (data / "kvpact.json").rename(tmp_path / "mine")
    (data / "kvpact.blocks").symlink_to(tmp_path / "mine")
    with pytest.raises(ValueError, match="not a plain file"):
        reopen(data)
    with pytest.raises(ValueError, match="not a directory"):
        reopen(tmp_path / "mine")
    assert (data / "kvpact.blocks").read_text() == '{"my": "settings"}'


def test_a_disk_that_fills_during_the_start_is_left_as_it_was(data, monkeypatch):
    def full(*_):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(os, "posix_fallocate", full)
    with pytest.raises(OSError, match=r"cannot make the files in .*No space left"):
        reopen(data)
    assert not (data / "kvpact.blocks").exists()


def publish(index, block):
    offload = Offload(b"t" * 16, b"g" * 16, 3, 2, 600)
    index.clock_s = 7.5
    staging = index.begin(offload, 0, b"i" * 16)
    for rank in range(2):
        index.staged(
            index.stage(staging, [1], [block], part_of(rank), 0), array("Q", [0xA0 + rank])
        )
    index.settle(offload.tag, bytes([codes.ABSENT, codes.STORED, codes.ABSENT]))


@pytest.mark.parametrize(("level", "version"), [(11, 8), (12, 9)])
def test_the_format_of_each_level(data, level, version):
    """Written from the modules' descriptions. If it fails, the format needs a new version."""
    DataDirectory(data, 4096, first_level=level).close()
    with opened(data, 4096) as index:
        publish(index, A)
    with DataDirectory(data, 4096) as volume:
        volume.append_log(b"s" * 16, [retirement(OLD)])
    assert {p.name: (p.stat().st_mode & 0o777) for p in data.iterdir()} == {
        f"kvpact.{name}": 0o600
        for name in ("json", "blocks", "ledger", "digest", "log", "note-use", "note-anchor")
    }
    assert json.loads((data / "kvpact.json").read_text()) == {
        "kvpact_data_version": version,
        "id": volume.id.hex(),
        "capacity_bytes": 4096,
        "earlier_address": "",
    }
    assert (data / "kvpact.blocks").stat().st_size == 4096
    entry = struct.pack("<Q16sQ", 1, OLD, 0)
    record = b"s" * 16 + entry + digest(b"s" * 16, entry)
    assert (data / "kvpact.log").read_bytes() == record.ljust(1 << 18, b"\0")
    body = b"g" * 16 + b"i" * 16 + struct.pack("<QHdI", 600, 2, 7.5, 0) + A
    body += struct.pack("<QQQQ", 0, first_stamp(b"t" * 16) + 1, 0xA0, 0xA1)
    body += b"t" * 16 + struct.pack("<Q", 1 * 65_536 + 3)
    record = (b"\1" + b"\1\0\1\0" + body).ljust(248, b"\0")  # it was in doubt in its first state
    body, cells = record[5:], (1 << 14) + 5
    marks, rest = bytes([3]).ljust(cells, b"\0"), bytes(128 * (cells - 2))
    two_cells = struct.pack("<I", 1) + record[:124] + b"\xff" * 4 + record[124:]
    assert (data / "kvpact.ledger").read_bytes() == marks + two_cells + rest
    ledger_digest = xxh3_64_intdigest(b"\1\0", xxh3_64_intdigest(body, 1))
    assert (data / "kvpact.digest").read_bytes() == struct.pack("<Q", ledger_digest) * 2


def test_the_mapped_files_are_marked_to_be_written_in_place_while_still_empty(data, monkeypatch):
    """btrfs ignores the mark later, and would need new space for each write."""
    marked = []
    monkeypatch.setattr(directory, "write_in_place", lambda fd: marked.append(os.fstat(fd)))
    reopen(data)
    inodes = [(data / name).stat().st_ino for name in directory.FILES[1:4]]
    assert [(status.st_ino, status.st_size) for status in marked] == [(n, 0) for n in inodes]


def test_resuming_allocates_only_what_is_missing(data, monkeypatch):
    """Allocating takes time in proportion to the capacity."""
    reopen(data)
    sizes, allocate = [], os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", lambda *a: (sizes.append(a[2]), allocate(*a)))
    reopen(data)
    assert not sizes
    os.truncate(data / "kvpact.blocks", 0)
    os.truncate(data / "kvpact.blocks", 4096)
    reopen(data)
    assert sizes == [4096]


def test_mangled_files_never_stop_a_start_or_change_what_is_served(data):
    rng, kept = random.Random(0), 0
    for _ in range(60):
        shutil.rmtree(data, ignore_errors=True)
        with opened(data, 4096) as index:
            publish(index, A)
            before = served(index, [A])
        path = rng.choice(sorted(data.iterdir()))
        with open(path, "r+b") as file:
            file.seek(rng.choice([0, 20, 30, 1 << 14]) + rng.randrange(100) * rng.randrange(2))
            if rng.random() < 0.2:
                file.truncate()
            else:
                file.write(rng.choice([b"\0", b"\xff", b"[" * 5000, rng.randbytes(9)]))
        if found := served(reopen(data), [A]):
            kept += 1
            assert found == before
    assert 0 < kept < 40
