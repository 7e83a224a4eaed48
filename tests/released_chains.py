"""The chains in migrations/chains-0.2.tar.xz, which has the data directories of five nodes.

To make that again, run this file with release 0.2 installed.
"""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from kvpact import Executor, HostPool, Namespace

ARCHIVE = Path(__file__).with_name("migrations") / "chains-0.2.tar.xz"
NODES = [f"127.77.2.{n}:17402" for n in range(1, 6)]  # they are part of each block's identity
CAPACITY = "4MiB"
SLICE_SIZES = (16, 3000)  # so runs have up to 256 blocks, and up to 87
MOST_BLOCKS = 1300


def chain(*parts):
    """Each part is a name and a count of blocks."""
    return [b"%b %d" % (name.encode(), n) for name, count in parts for n in range(count)]


CHAINS = [
    *[chain(("long", length)) for length in (10, 90, 600, 1100)],
    chain(("cut", 300)),
    *[chain(("prompt", 250), (f"chat {n}", 30)) for n in range(4)],
    *[chain(("long", 1020), (f"branch {n}", 40)) for n in range(3)],
    *[chain(("short", 5), (f"way {n}", 20)) for n in range(3)],
]


def open_executor(slice_bytes, address):
    pool = HostPool(MOST_BLOCKS, slice_bytes)
    options = {"namespace": Namespace("test-model", "bfloat16"), "generation": "g1"}
    return pool, Executor(pool, store=",".join(NODES), ranks=[address], rank=0, **options)


def serve(pool, executor, op_id, hashes):
    """Reloads and checks the hits, stores the rest, and returns the count of hits."""
    found = executor.match(op_id, hashes).result(20)
    hits, contents = found.leading_hits, [each.ljust(pool.slice_bytes, b"\0") for each in hashes]
    for slot, content in enumerate(contents):
        pool[slot][:] = content if slot >= hits else bytes(len(content))
    if hits:
        assert all(executor.reload(op_id, found.keys[:hits], range(hits)).result(20).ok)
    assert all(pool[slot] == content for slot, content in enumerate(contents))
    if rest := found.keys[hits:]:
        assert all(executor.offload(op_id, rest, range(hits, len(hashes))).result(20).ok)
    return hits


def write(folder):
    command = [sys.executable, "-m", "kvpact", "store", "--capacity", CAPACITY]
    nodes = [subprocess.Popen([*command, "--listen", n, "--data-dir", folder / n]) for n in NODES]
    try:
        for size in SLICE_SIZES:
            pool, executor = open_executor(size, "127.77.2.1:17403")
            with executor:
                executor.wait_ready(30)
                hits = [serve(pool, executor, *each) for each in enumerate(2 * CHAINS)]
                assert hits[len(CHAINS) :] == list(map(len, CHAINS))
    finally:
        for node in nodes:
            node.terminate()
            node.wait()
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        for node in NODES:
            for name in ("kvpact.blocks", "kvpact.ledger"):
                archive.add(folder / node / name, f"{node}/{name}")
            witness = Path("/dev/shm/kvpact-witness-{1}-{0}".format(*node.split(":")))
            archive.add(witness, f"{node}/witness")
            witness.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write(Path(name))
