"""What each earlier release stored on Valkey, as in the snapshots of released*.tar.xz.

To make those again, run this file in a clone. It installs each release from git's history, or takes
it from FOLDER/COMMIT/.venv if it is given a folder. With `0.8` or `0.9` after that it makes that
release's own archive. A release's own Python runs this file too.
"""

import random
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from kvpact import Executor, HostPool, Namespace

ARCHIVE = Path(__file__).with_suffix(".tar.xz")
ROOT = Path(__file__).parents[2]
RELEASES = {
    "0.1": "aed237f",
    "0.2": "d101ca9",
    "0.3": "10c6a28",
    "0.4": "3996df4",
    "0.7": "a72ce54",
}
WRITE_ONCE = {"0.8": "162b8f6", "0.9": "cb55796"}
SERVERS = 1, 2
RANKS, SLICE_BYTES = 2, 40
CENTURY_MS = 100 * 365 * 86_400_000


def archive_of(release):
    return ARCHIVE.with_name(f"released-{release}.tar.xz") if release in WRITE_ONCE else ARCHIVE


def keys(name, count=8):
    return [b"%b %d" % (name.encode(), n) for n in range(count)]


KEPT, REWRITTEN, RETIRED = keys("kept", 24), keys("rewritten"), keys("retired")
OUTDATED = keys("outdated")  # from before a restart, which the release takes for a missed write
WITHDRAWN = keys("withdrawn")  # by 0.7
CHAINS = [keys("long", 300), *[keys("prompt", 6) + keys(f"chat {n}", 10) for n in range(12)]]


def content(label, rank):
    """As `cluster.slice_of`."""
    return random.Random(f"{label} {rank}").randbytes(SLICE_BYTES)


class Replica:
    """Of the release that runs this file."""

    def __init__(self, store, generation, addresses):
        self.pools, self.op_id = [HostPool(512, SLICE_BYTES) for _ in addresses], 0
        options = {"namespace": Namespace("test-model", "bfloat16"), "generation": generation}
        self.ranks = [
            Executor(pool, store=store, rank=rank, ranks=addresses, **options)
            for rank, pool in enumerate(self.pools)
        ]
        for executor in self.ranks:
            executor.wait_ready(30)

    def run(self, kind, *arguments, **options):
        self.op_id += 1
        op_id = None if "label" in options else self.op_id
        calls = [getattr(executor, kind)(op_id, *arguments, **options) for executor in self.ranks]
        first, *_ = [call.result(20) for call in calls]
        return first

    def offload(self, some, labels, **options):
        for rank, pool in enumerate(self.pools):
            for slot, label in enumerate(labels):
                pool[slot][:] = content(label, rank)
        assert all(self.run("offload", some, range(len(some)), **options).ok)

    def close(self):
        time.sleep(0.5)  # the earliest releases do not wait for their verdicts to arrive
        for executor in self.ranks:
            executor.close()


def write(part, release, store, *addresses):
    replica = Replica(store, "old" if part == "retired" else "g1", addresses)
    once = {"if_absent": True} if release in WRITE_ONCE else {}
    if part != "main":
        some = RETIRED if part == "retired" else OUTDATED
        replica.offload(some, some, **once)
        return replica.close()
    replica.offload(KEPT, KEPT, **once)
    if not once:
        replica.offload(REWRITTEN, ["replaced"] * len(REWRITTEN))
    replica.offload(REWRITTEN, REWRITTEN, **once)
    for hashes in CHAINS if release != "0.1" else ():
        found = replica.run("match", hashes)
        replica.offload(found.keys[found.leading_hits :], hashes[found.leading_hits :])
    if release == "0.7":
        replica.offload(WITHDRAWN, WITHDRAWN, label="twice")
        with suppress(ValueError):
            replica.ranks[0].offload(None, WITHDRAWN, range(len(WITHDRAWN)), label="twice")
        while any(replica.run("lookup", WITHDRAWN).ok):
            time.sleep(0.1)
    replica.close()


@contextmanager
def filled(python, release, count, binary):
    """Servers that the release has just used."""
    from valkey import Valkey

    from kvpact.harness.cluster import local_store

    with local_store(count, "64MiB", valkey=str(binary)) as store, ExitStack() as stack:
        clients = [
            stack.enter_context(Valkey.from_url(f"valkey://{n.address}")) for n in store.nodes
        ]
        cache = stack.enter_context(tempfile.TemporaryDirectory())

        environment = {"XDG_CACHE_HOME": cache, "PYTHONDONTWRITEBYTECODE": "1"}

        def run(*words):
            return subprocess.run([python, *words], cwd=cache, env=environment)

        def play(part):
            addresses = [store.address() for _ in range(RANKS)]
            run(__file__, "write", part, release, store.url, *addresses).check_returncode()

        # In a cluster, only a later write in the same hash slot could tell.
        if count == 1 and release not in WRITE_ONCE:
            play("outdated")
            clients[0].save()
            store.nodes[0].kill()
            store.nodes[0].start()
        before = {key for client in clients for key in client.scan_iter()}
        play("retired")
        new = [(c, key) for c in clients for key in set(c.scan_iter()) - before]
        swept = [] if release in WRITE_ONCE else [(c, key, c.hgetall(key)) for c, key in new]
        force = ["--force"] * (release != "0.1")
        run("-m", "kvpact", "retire", "old", "--store", store.url, *force).check_returncode()
        for client, key, fields in swept:  # as if they had been between two servers just then
            client.hset(key, mapping=fields)
            client.expire(key, 3600)
        play("main")
        yield store, clients


def install(commit, folder):
    if not (home := folder / commit).exists():
        home.mkdir()
        source = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
        subprocess.run(["tar", "x"], input=source, cwd=home, check=True)
        subprocess.run([sys.executable, "-m", "venv", ".venv"], cwd=home, check=True)
        subprocess.run([".venv/bin/pip", "install", "-q", ".[valkey]"], cwd=home, check=True)
    return home / ".venv/bin/python"


def make(folder=None, only=None):
    binary = ROOT / "vendor/valkey/bin/valkey-server"
    path = archive_of(only)
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(path, "w:xz") as archive:
        for release, commit in ({only: WRITE_ONCE[only]} if only else RELEASES).items():
            python = install(commit, Path(folder or scratch))
            for count in SERVERS:
                with filled(python, release, count, binary) as (_, clients):
                    for index, client in enumerate(clients):
                        for key in set(client.scan_iter()):  # or the snapshot's blocks would expire
                            if (expiry_ms := client.pexpiretime(key)) > 0:
                                client.pexpireat(key, expiry_ms + CENTURY_MS)
                        client.save()
                        snapshot = Path(client.config_get("dir")["dir"], "dump.rdb")
                        entry = tarfile.TarInfo(f"{release}/{index}-of-{count}.rdb")
                        entry.size = snapshot.stat().st_size
                        with snapshot.open("rb") as file:
                            archive.addfile(entry, file)


def restore(store, release):
    """Restarts a test's servers from the release's snapshots."""
    with tarfile.open(archive_of(release)) as archive:
        for index, server in enumerate(store):
            target = Path(server.ask("CONFIG", "GET", "dir")[1].decode(), "dump.rdb")
            server.kill()
            with target.open("wb") as file:
                snapshot = archive.extractfile(f"{release}/{index}-of-{len(store)}.rdb")
                shutil.copyfileobj(snapshot, file)
            server.start()


if __name__ == "__main__":
    if sys.argv[1:2] == ["write"]:
        write(*sys.argv[2:])
    else:
        make(*sys.argv[1:])
