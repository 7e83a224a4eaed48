"""What each release's own nodes stored, in the archives migrations/nodes-COMMIT.tar.xz.

To make one again, install that commit and run `python released_nodes.py COMMIT` with it. That needs
etcd, and a /dev/shm and a cache folder of its own. An archive has, for each kind of store, the
nodes' directories, their files in /dev/shm, and etcd's keys.

The archive of ROLLED_BACK has only a store in etcd, which release 0.6 (d3b568e) founded. Give the
path of that release's Python as a second argument.
"""

import contextlib
import itertools
import random
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from kvpact import Executor, HostPool, Namespace

RELEASES = {"aed237f": 1, "d101ca9": 2, "10c6a28": 3, "3996df4": 4, "a72ce54": 5}  # and formats
WITH_WITNESSES = list(RELEASES)
RELEASES |= {"162b8f6": 6, "cb55796": 7, "451f76b": 8, "1fe38c64": 9, "aeda2901": 10}
# Their nodes of a list also have a drive each, of that format.
WITH_DRIVES = {"cb55796": 1, "451f76b": 2, "1fe38c64": 3, "aeda2901": 4}
ROLLED_BACK = "80f26a1"  # release 0.5
FORMATS = RELEASES | {ROLLED_BACK: 5}
HOST, CAPACITY = "127.77.3.1", "1MiB"
NODES = [f"{HOST}:{port}" for port in (17411, 17412, 17413)]  # a list is part of each identity
# Nodes take an address that is not their socket's for a name or a proxy, and salt its plain keys.
NAMES = [f"127.77.769:{port}" for port in (17411, 17412, 17413)]
ETCD, ETCD_PEER = f"{HOST}:17414", f"{HOST}:17415"
STORES = {"list": ",".join(NODES), "names": ",".join(NAMES), "etcd": f"etcd://{ETCD}/old"}
LAYOUTS = [(700,), (300, 300), (257, 600)]  # each rank's slice size
PLAIN = [b"plain %d" % n for n in range(24)]
REPLACED = PLAIN[:8]  # are written twice, where a release could replace a block
CHAINS = [[b"%d of %d" % (n, length) for n in range(length)] for length in (1, 5, 70)]
SLOTS = 80


def archive_of(release):
    return Path(__file__).with_name("migrations") / f"nodes-{release}.tar.xz"


def flags_of(kind, n):
    return {"list": [], "names": ["--advertise", NAMES[n]], "etcd": ["--join", STORES[kind]]}[kind]


def drive_flags(folder, n):
    return ["--disk", folder / f"drive-{n}", "--disk-capacity", "2MiB"]


def content(key, rank, size, version=2):
    """It compresses well."""
    return (random.Random(f"{key} {rank} {version}").randbytes(8) * size)[:size]


class Replica(contextlib.ExitStack):
    def __init__(self, store, sizes, generation, addresses):
        super().__init__()
        self.pools, self.ids = [HostPool(SLOTS, size) for size in sizes], itertools.count(1)
        options = {"namespace": Namespace("test-model", "bfloat16"), "generation": generation}
        self.ranks = [
            self.enter_context(Executor(pool, store=store, ranks=addresses, rank=rank, **options))
            for rank, pool in enumerate(self.pools)
        ]
        for executor in self.ranks:
            executor.wait_ready(40)

    def run(self, kind, *arguments, **options):
        op_id = next(self.ids)
        calls = [getattr(rank, kind)(op_id, *arguments, **options) for rank in self.ranks]
        return next(iter([call.result(20) for call in calls]))

    def offload(self, keys, names, version=2, **options):
        for rank, pool in enumerate(self.pools):
            for slot, name in enumerate(names):
                pool[slot][:] = content(name, rank, pool.slice_bytes, version)
        return self.run("offload", keys, range(len(keys)), **options)

    def reloaded(self, keys, names):
        """For each block, whether it hit. A hit must have the content of its last write."""
        hits = self.run("reload", keys, range(len(keys))).ok
        for rank, pool in enumerate(self.pools):
            for slot in itertools.compress(range(len(keys)), hits):
                assert pool[slot] == content(names[slot], rank, pool.slice_bytes)
        return list(hits)


def _until(succeeds):
    deadline_s = time.monotonic() + 60
    while not succeeds():
        assert time.monotonic() < deadline_s
        time.sleep(0.5)


def _store_blocks(store, sizes, generation):
    addresses = [f"{HOST}:{17420 + rank}" for rank in range(len(sizes))]
    with Replica(store, sizes, generation, addresses) as replica:
        if FORMATS[sys.argv[1]] < 6:
            _until(lambda: all(replica.offload(REPLACED, REPLACED, version=1).ok))
            _until(lambda: all(replica.offload(PLAIN, PLAIN).ok))
        else:
            _until(lambda: all(replica.offload(PLAIN, PLAIN, if_absent=True).ok))
        assert all(replica.reloaded(PLAIN, PLAIN))
        for chain in CHAINS if hasattr(Executor, "match") else ():
            assert all(replica.offload(replica.run("match", chain).keys, chain).ok)
            assert replica.run("match", chain).leading_hits == len(chain)


def _write(kind, folder):
    store, kvpact, running = STORES[kind], [sys.executable, "-m", "kvpact"], []

    def start_node(n, python=sys.executable):
        flags = ["--listen", NODES[n], "--capacity", CAPACITY, "--data-dir", folder / f"node-{n}"]
        flags += flags_of(kind, n) if kind != "names" or FORMATS[sys.argv[1]] > 1 else []
        flags += drive_flags(folder, n) if kind == "list" and sys.argv[1] in WITH_DRIVES else []
        running.append(subprocess.Popen([python, *kvpact[1:], "store", *flags]))

    def stop_nodes():
        for node in running:
            node.terminate()
            node.wait()

    with tempfile.TemporaryDirectory() as etcd_folder:
        urls = [f"--{end}-client-urls=http://{ETCD}" for end in ("listen", "advertise")]
        flags = [*urls, f"--listen-peer-urls=http://{ETCD_PEER}", f"--data-dir={etcd_folder}"]
        etcd = subprocess.Popen(["etcd", *flags], stderr=subprocess.DEVNULL)
        try:
            for python in [*sys.argv[2:], sys.executable]:
                if running:  # as the changelog says, to go back
                    stop_nodes()
                    opened = "/kvpact/old/opened"
                    subprocess.run(["etcdctl", f"--endpoints={ETCD}", "del", opened], check=True)
                for n in range(len(NODES)):  # one by one, so that ranges have different salts
                    start_node(n, python)
                    time.sleep(10 if kind == "etcd" else 1)
            if FORMATS[sys.argv[1]] >= 9:  # which only a finished upgrade and new drives have
                subprocess.run([*kvpact, "upgrade", "--store", store], check=True)
                stop_nodes()
                for drive in folder.glob("drive-*"):
                    shutil.rmtree(drive)
                for n in range(len(NODES)):
                    start_node(n)
                time.sleep(10)
            for sizes in LAYOUTS:
                _store_blocks(store, sizes, "kept")
            _store_blocks(store, LAYOUTS[0], "retired")
            force = [] if FORMATS[sys.argv[1]] == 1 else ["--force"]
            subprocess.run([*kvpact, "retire", "retired", "--store", store, *force], check=True)
            stop_nodes()
            with open(folder / "etcd.json", "wb") as keys:
                get = ["etcdctl", f"--endpoints={ETCD}", "get", "--prefix", "/", "-w", "json"]
                subprocess.run(get, stdout=keys, check=True)
        finally:
            for process in (*running, etcd):
                process.kill()
                process.wait()
    (folder / "shm").mkdir()
    for path in Path("/dev/shm").glob(f"kvpact-*-{HOST}*"):
        shutil.move(path, folder / "shm")


def _anonymous(member):
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


if __name__ == "__main__":
    archive = archive_of(sys.argv[1])
    with tempfile.TemporaryDirectory() as name, tarfile.open(archive, "w:xz") as tar:
        for kind in ["etcd"] if sys.argv[1] == ROLLED_BACK else STORES:
            Path(name, kind).mkdir()
            _write(kind, Path(name, kind))
            tar.add(Path(name, kind), kind, filter=_anonymous)
