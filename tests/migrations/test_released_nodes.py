"""Today's nodes open what each earlier release stored. released_nodes.py wrote the archives."""

import base64
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tarfile
import zlib

import pytest
from cluster import eventually
from durable import flip, opened
from indexes import held
from msgspec import msgpack
from raw import GENERATION, block_id
from released_nodes import (
    CAPACITY,
    CHAINS,
    ETCD,
    FORMATS,
    LAYOUTS,
    NODES,
    PLAIN,
    RELEASES,
    ROLLED_BACK,
    STORES,
    WITH_DRIVES,
    WITH_WITNESSES,
    Replica,
    archive_of,
    drive_flags,
    flags_of,
)
from xxhash import xxh3_64_intdigest

from kvpact import Reason
from kvpact.cli import main
from kvpact.cli.survey import IS_AWAITED
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.operator.admin import Admin
from kvpact.keys.identity import digest
from kvpact.migrations.node import upgrade
from kvpact.node.disk.layout import parse_label
from kvpact.node.volume.directory import FILES, HEADER

ALL_PLAIN, NO_PLAIN = [True] * len(PLAIN), [False] * len(PLAIN)
PREFIX = b"/kvpact/old/"


class OldStore:
    def __init__(self, cluster, share, folder, release, kind):
        with tarfile.open(archive_of(release)) as archive:
            archive.extractall(folder, filter="data")
        self.cluster, self.share, self.kind, self.folder = cluster, share, kind, folder / kind
        self.has_chains = FORMATS[release] > 1
        self.directories = [self.folder / f"node-{n}" for n in range(len(NODES))]
        self.outside = {path.name: path.read_bytes() for path in (self.folder / "shm").iterdir()}
        pairs = json.loads((self.folder / "etcd.json").read_text()).get("kvs", [])
        self.keys = {
            base64.b64decode(pair["key"]): base64.b64decode(pair.get("value", ""))
            for pair in pairs
            if "lease" not in pair
        }

    def put_files_outside(self):
        for name, data in self.outside.items():
            self.share(name, data)

    def start(self, addresses=NODES):
        self.put_files_outside()
        if self.kind == "etcd":
            for process in self.cluster.add_etcd([ETCD]).processes:
                process.start()
            for key, value in self.keys.items():
                eventually(lambda key=key, value=value: put_in_etcd(key, value))
        for n, address in enumerate(addresses):
            flags = ["--data-dir", self.directories[n], *flags_of(self.kind, n)]
            self.cluster.add_node(CAPACITY, *flags, address=address).start()
        for node in self.cluster.nodes:
            eventually(lambda node=node: not node.stats().obstacle, 30)

    def admin(self):
        return Admin(parse_location(STORES["etcd"]))

    def replica(self, sizes, generation="kept"):
        addresses = [self.cluster.address() for _ in sizes]
        return Replica(STORES[self.kind], sizes, generation, addresses)

    def assert_holds(self, plain=ALL_PLAIN, chains=CHAINS):
        for sizes in LAYOUTS:
            with self.replica(sizes) as replica:
                assert replica.reloaded(PLAIN, PLAIN) == plain, sizes
                for chain in chains if self.has_chains else ():
                    found = replica.run("match", chain)
                    assert found.leading_hits == len(chain), sizes
                    assert all(replica.reloaded(found.keys, chain))

    def edit_map(self, edit):
        old = msgpack.decode(zlib.decompress(self.keys[PREFIX + b"map"]))
        self.keys[PREFIX + b"map"] = zlib.compress(msgpack.encode(old | edit(old)))

    def upgraded_blocks(self, n=0):
        """Without running a node."""
        keys = {key.removeprefix(PREFIX).decode(): value for key, value in self.keys.items()}
        upgrade(self.directories[n], NODES[n], (lambda: keys) if self.kind == "etcd" else None)
        with opened(self.directories[n], 1 << 20) as index:
            return index.published.blocks


def put_in_etcd(key, value):
    command = ["etcdctl", f"--endpoints={ETCD}", "put", key]
    done = subprocess.run(
        [*command, b""] if not value else command, input=value, capture_output=True
    )
    return done.returncode == 0


@pytest.fixture
def unpack(cluster, old_addresses, tmp_path):
    return lambda release, kind: OldStore(cluster, old_addresses, tmp_path, release, kind)


KINDS = ["list", "names", pytest.param("etcd", marks=pytest.mark.etcd)]


@pytest.mark.slow
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("release", RELEASES)
def test_it_opens_whole_and_stays_so_after_a_restart(unpack, cluster, release, kind):
    old = unpack(release, kind)
    old.start()
    old.assert_holds()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    old.assert_holds()
    with old.replica(LAYOUTS[0], "retired") as replica:
        assert replica.reloaded(PLAIN, PLAIN) == NO_PLAIN
        assert set(replica.offload(PLAIN, PLAIN, if_absent=True).reasons) == {Reason.RETIRED}
    for directory in old.directories:
        names = {path.name for path in directory.iterdir() if ".note-" not in path.name}
        assert names == set(FILES)
    assert not [name for name in old.outside if os.path.exists(f"/dev/shm/{name}")]


@pytest.mark.slow
@pytest.mark.parametrize("release", WITH_DRIVES)
def test_its_drives_alone_open_whole(unpack, cluster, release):
    old = unpack(release, "list")
    for n, address in enumerate(NODES):
        cluster.add_node(CAPACITY, *drive_flags(old.folder, n), address=address).start()
    eventually(lambda: all(node.stats().drives_well for node in cluster.nodes), 30)
    old.assert_holds()
    with old.replica(LAYOUTS[0], "retired") as replica:
        assert replica.reloaded(PLAIN, PLAIN) == NO_PLAIN


@pytest.mark.slow
@pytest.mark.etcd
@pytest.mark.parametrize("release", RELEASES)
def test_it_opens_whole_in_new_containers_under_new_addresses(unpack, cluster, release):
    old = unpack(release, "etcd")
    old.outside.clear()
    old.start([NODES[1], NODES[0], cluster.address()])
    old.assert_holds()


@pytest.mark.slow
@pytest.mark.etcd
@pytest.mark.parametrize("third", ["is empty", "is dead", "is given up on"])
@pytest.mark.parametrize("release", ["d101ca9", "3996df4", "a72ce54"])
def test_a_node_that_misses_the_upgrade_costs_only_its_own_blocks_until_it_is_back(
    unpack, cluster, release, third, capsys
):
    """K214. These files may be a backup, so a dead node may know of a ban: see K1297."""

    def run(*words):
        capsys.readouterr()
        return main([*words, "--store", STORES["etcd"]])

    def reasons():
        return set(replica.run("lookup", PLAIN).reasons)

    old = unpack(release, "etcd")
    old.directories[2].rename(kept := old.folder / "kept")
    old.start(NODES if third == "is empty" else NODES[:2])
    with old.replica(LAYOUTS[0]) as replica:
        if third != "is empty":
            eventually(lambda: reasons() == {Reason.ABSENT}, 30)
            assert replica.reloaded(PLAIN, PLAIN) == NO_PLAIN
            assert run("status", "--interval", "0.05", "--json") == 1
            nodes = json.loads(capsys.readouterr().out)["nodes"]
            assert [n["address"] for n in nodes if IS_AWAITED in (n["cause"] or "")] == NODES[2:]
        if third == "is given up on":
            assert run("drain", "--gone", NODES[2]) == 0
        if third != "is dead":
            eventually(lambda: reasons() == {None, Reason.ABSENT}, 30)
            assert sum(replica.reloaded(PLAIN, PLAIN)) > len(PLAIN) / 3
    if third == "is given up on":
        assert run("drain", "--undo", NODES[2]) == 0
    cluster.add_node(CAPACITY, "--data-dir", kept, *flags_of("etcd", 2)).start()
    old.admin().wait_even(len(cluster.nodes), 30)
    old.assert_holds()


@pytest.mark.slow
@pytest.mark.etcd
@pytest.mark.parametrize("release", RELEASES)
def test_an_upgraded_node_hands_over_each_of_its_blocks_once(unpack, cluster, release):
    """K321."""
    old = unpack(release, "etcd")
    old.start()
    (admin := old.admin()).wait_even(len(NODES), 30)
    blocks = sum(node.stats().blocks for node in cluster.nodes)
    admin.start_drain(NODES[0])
    admin.wait_drained(NODES[0], 30)
    assert sum(node.stats().blocks for node in cluster.nodes[1:]) == blocks
    old.assert_holds()


@pytest.mark.slow
@pytest.mark.etcd
def test_a_store_that_went_back_from_release_0_6_to_0_5_opens_whole(unpack):
    """K381."""
    old = unpack(ROLLED_BACK, "etcd")
    records = [value for key, value in old.keys.items() if key.startswith(PREFIX + b"nodes/")]
    assert [json.loads(record)["lineage"][:2] for record in records] == ["r-"] * len(NODES)
    old.start()
    old.assert_holds()


def test_a_full_ledger_of_format_1_opens_whole(tmp_path):
    """K241. Each cell has one block, and today's record of one block takes more room."""
    cells, size, capacity_bytes = 1 << 14, 512, 64 << 20
    blocks, records = [block_id(n) for n in range(cells)], []
    for at, block in enumerate(blocks):
        stamp = (1 << 62) + at
        checksum = xxh3_64_intdigest(bytes(size)) ^ stamp ^ int.from_bytes(block[:8], "little")
        numbers = (stamp, size, at, 0, 1, 1, 1, checksum, at * size, size)
        record = block + GENERATION + struct.pack("<QQQHHHIQQQ", *numbers)
        records.append(b"\xff" * 4 + record.ljust(124, b"\0"))
    header = {"kvpact_data_version": 1, "capacity_bytes": capacity_bytes, "nonce": "nonce"}
    (tmp_path / "kvpact.json").write_text(json.dumps(header | {"address": "192.0.2.1:1"}))
    (tmp_path / "kvpact.ledger").write_bytes(b"\1" * cells + b"".join(records))
    (tmp_path / "kvpact.retired").write_bytes(bytes(1 << 20))
    (tmp_path / "kvpact.blocks").touch()
    os.truncate(tmp_path / "kvpact.blocks", capacity_bytes)
    upgrade(tmp_path, "192.0.2.1:1", None)
    with opened(tmp_path, capacity_bytes) as index:
        for at in [*range(0, cells, 256)] * 2:  # the first round has it read them all
            assert all(held(index, blocks[at : at + 256]))


def end_the_terms(old):
    for directory in old.directories:
        terms = json.loads((directory / "kvpact.terms").read_text())
        assert terms
        ended = {address: [salt, 0] for address, (salt, _) in terms.items()}
        (directory / "kvpact.terms").write_text(json.dumps(ended))


def displace(old):
    for name in [name for name in old.outside if "tally" in name]:
        old.outside[f"{name}-displaced"] = old.outside.pop(name)


def begin_an_era(old):
    def edit(store_map):
        kept = {"name": store_map["era"], "named_before_eras": store_map["named_before_eras"]}
        return {"era": "a later one", "named_before_eras": False, "kept_era": kept}

    old.edit_map(edit)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "hide"),
    [
        ("names", end_the_terms),
        ("list", displace),
        pytest.param("etcd", begin_an_era, marks=pytest.mark.etcd),
    ],
)
def test_plain_keys_that_were_hidden_as_replaced_stay_hidden(unpack, kind, hide):
    hide(old := unpack("a72ce54", kind))
    old.start()
    old.assert_holds(NO_PLAIN, CHAINS[1:])  # a run of one block looks like a plain key


def test_ranges_that_were_assigned_anew_stay_empty(unpack):
    old = unpack("a72ce54", "etcd")
    old.edit_map(lambda store_map: {"since": [n + 100 for n in store_map["since"]]})
    assert old.upgraded_blocks() == 0


@pytest.mark.parametrize("release", WITH_WITNESSES)
def test_a_ledger_that_its_witness_denies_gives_no_block(unpack, release):
    old = unpack(release, "list")
    old.put_files_outside()
    assert old.upgraded_blocks(0) > 0
    ledger = old.directories[1] / "kvpact.ledger"
    flip(ledger, ledger.stat().st_size // 129 + 30)  # in the first cell
    assert old.upgraded_blocks(1) == 0


def test_writes_that_had_no_verdict_are_left_out(unpack):
    ledger = (old := unpack("a72ce54", "list")).directories[0] / "kvpact.ledger"
    data = ledger.read_bytes()
    marks = data[: len(data) // 129].translate(bytes.maketrans(b"\2\3", b"\4\5"))
    ledger.write_bytes(marks + data[len(marks) :])
    assert old.upgraded_blocks(0) == 0 < old.upgraded_blocks(1)


@pytest.mark.parametrize("release", ["aed237f", "a72ce54"])
def test_mangled_files_never_stop_an_upgrade(unpack, release):
    old, rng, counts = unpack(release, "names"), random.Random(0), set()
    directory, whole = old.directories[0], old.folder / "whole"
    shutil.copytree(directory, whole)
    for _ in range(60):
        shutil.rmtree(directory)
        shutil.copytree(whole, directory)
        path = rng.choice([*[directory / "kvpact.ledger"] * 9, *sorted(directory.iterdir())])
        with open(path, "r+b") as file:
            file.seek(rng.choice([0, path.stat().st_size // 129]) + rng.randrange(400))
            file.write(rng.choice([b"\0", b"\1", b"\6", b"\xff", rng.randbytes(9)]))
        counts.add(old.upgraded_blocks())
    assert 0 in counts and len(counts) > 1


# Upgrades a directory, and dies before its Nth use of a file. Python tells audit hooks of each.
DYING = """
import os, pathlib, sys
from kvpact.migrations.node import upgrade
left = [int(sys.argv[1])]

def hook(event, arguments):
    opens = event == "open" and "kvpact" in os.path.basename(str(arguments[0]))
    if opens or event in ("os.rename", "os.remove"):
        left[0] -= 1
        if left[0] < 0:
            os._exit(9)

sys.addaudithook(hook)
upgrade(pathlib.Path(sys.argv[2]), sys.argv[3], None)
"""


def blocks_and_ledger(directory):
    return [digest((directory / f"kvpact.{name}").read_bytes()) for name in ("blocks", "ledger")]


@pytest.mark.slow
@pytest.mark.timeout(300)
def test_a_kill_at_any_step_of_the_upgrade_loses_no_block(unpack):
    old = unpack("a72ce54", "names")
    shutil.copytree(directory := old.directories[0], whole := old.folder / "whole")
    assert old.upgraded_blocks()
    upgraded = blocks_and_ledger(directory)
    for steps in range(100):
        shutil.rmtree(directory)
        shutil.copytree(whole, directory)
        old.put_files_outside()
        command = [sys.executable, "-c", DYING, str(steps), directory, NODES[0]]
        if (code := subprocess.run(command).returncode) != 9:
            break
        assert old.upgraded_blocks() and blocks_and_ledger(directory) == upgraded, steps
    assert code == 0 and steps > 10


def test_a_full_disk_leaves_the_directory_as_it_was(unpack, monkeypatch):
    def full(*_):
        raise OSError(28, "No space left on device")

    directory = (old := unpack("a72ce54", "list")).directories[0]
    before = {path.name: path.read_bytes() for path in directory.iterdir()}
    with monkeypatch.context() as patches:
        patches.setattr(os, "posix_fallocate", full)
        with pytest.raises(OSError, match="is left as it was: No space"):
            old.upgraded_blocks()
    assert {path.name: path.read_bytes() for path in directory.iterdir()} == before


def test_a_node_without_a_directory_keeps_its_retirements(unpack, cluster):
    old = unpack("a72ce54", "list")
    old.put_files_outside()
    for address in NODES:
        cluster.add_node(CAPACITY, address=address).start()
    with old.replica(LAYOUTS[0], "retired") as replica:
        assert set(replica.offload(PLAIN, PLAIN, if_absent=True).reasons) == {Reason.RETIRED}


@pytest.mark.parametrize("release", RELEASES)
def test_each_archive_is_of_its_formats(unpack, release):
    old = unpack(release, "list")
    header = json.loads((old.directories[0] / HEADER).read_text())
    assert header["kvpact_data_version"] == FORMATS[release]
    if release in WITH_DRIVES:
        label = parse_label((old.folder / "drive-0/kvpact.disk").read_bytes())
        assert label.version == WITH_DRIVES[release]
