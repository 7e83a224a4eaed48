"""The reloads of `speed.py moves`, from Mooncake's disk tier. After benchmarks/compare/setup.sh:

    LD_LIBRARY_PATH=vendor/peers/conda/lib vendor/peers/venv/bin/python \\
        -m benchmarks.disk.mooncake 2MiB [--dir DIR]

It reads through the page cache, unless MOONCAKE_OFFLOAD_USE_URING=true. So its files are dropped
from there, and each block is read once.
"""

import argparse
import ctypes
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from multiprocessing import Barrier, Process, Queue
from pathlib import Path

import mooncake

from benchmarks.compare.processes import HOST, free_ports, wait_listening
from benchmarks.compare.systems.mooncake import ENVIRONMENT, LOCAL_BUFFER_BYTES, MASTER_FLAGS, join
from benchmarks.disk.speed import CALL_BYTES, DEPTH, TOTAL_BYTES
from kvpact.sizes import parse_size

CALLS = TOTAL_BYTES // CALL_BYTES
COLD_CALLS = CALLS * 3 // 4  # the later ones may still be in memory
TIMEOUT_S = 300


def lend(master, folder):
    from mooncake.store import MooncakeDistributedStore

    os.environ.setdefault("MOONCAKE_OFFLOAD_HEARTBEAT_INTERVAL_SECONDS", "1")  # not 10
    store, sizes = MooncakeDistributedStore(), (TOTAL_BYTES // 8, LOCAL_BUFFER_BYTES)
    assert not store.setup(HOST, "P2PHANDSHAKE", *sizes, "tcp", "", master, None, True, folder)
    signal.pause()


def client(master, size, number, barrier, results):
    store, count, data = join(HOST, master, 0), CALL_BYTES // size, random.randbytes(CALL_BYTES)
    start = ctypes.addressof(pool := ctypes.create_string_buffer(data, CALL_BYTES))
    slots = list(range(start, start + CALL_BYTES, size))
    assert not store.register_buffer(start, CALL_BYTES)
    for call in range(number, CALLS, DEPTH):
        left = {f"{call} {n}": slot for n, slot in enumerate(slots)}
        while left:  # a put fails while memory is full of blocks that await the disk
            codes = store.batch_put_from(list(left), list(left.values()), [size] * len(left))
            left = {key: left[key] for key, code in zip(left, codes, strict=True) if code}
            time.sleep(0.1 * bool(left))
    barrier.wait()
    barrier.wait()
    began_s, moved = time.monotonic(), 0
    for call in range(number, COLD_CALLS, DEPTH):
        keys = [f"{call} {n}" for n in range(count)]
        moved += size * store.batch_get_into(keys, slots, [size] * count).count(size)
    took_s = time.monotonic() - began_s
    assert pool.raw == data
    results.put((moved, took_s))
    signal.pause()


def measure(stack, size, folder):
    ports, barrier, results = free_ports(2), Barrier(1 + DEPTH, timeout=TIMEOUT_S), Queue()
    flags = MASTER_FLAGS | {"rpc_port": ports[0], "metrics_port": ports[1], "enable_offload": True}
    program = Path(mooncake.__file__).with_name("mooncake_master")
    server = subprocess.Popen([program, *(f"--{name}={value}" for name, value in flags.items())])
    stack.callback(server.kill)
    wait_listening(server, ports[0])
    master = f"{HOST}:{ports[0]}"
    clients = [(client, (master, size, number, barrier, results)) for number in range(DEPTH)]
    for target, arguments in [(lend, (master, folder)), *clients]:
        (process := Process(target=target, args=arguments)).start()
        stack.callback(process.kill)
    began_s = time.monotonic()
    barrier.wait()
    figures = {"write_gb_per_s": TOTAL_BYTES / (time.monotonic() - began_s) / 1e9}
    time.sleep(3)
    for path in filter(Path.is_file, Path(folder).rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    barrier.wait()
    moved, took_s = zip(*[results.get(timeout=TIMEOUT_S) for _ in clients], strict=True)
    hit_ratio = sum(moved) / (COLD_CALLS * CALL_BYTES)
    return figures | {"gb_per_s": sum(moved) / max(took_s) / 1e9, "hit_ratio": hit_ratio}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("block_bytes", type=parse_size)
    parser.add_argument("--dir", help="on the drive; default: the temporary one")
    args = parser.parse_args()
    os.environ.update(ENVIRONMENT | os.environ)
    with tempfile.TemporaryDirectory(dir=args.dir) as temporary, ExitStack() as processes:
        measured = measure(processes, args.block_bytes, temporary)
    print(json.dumps({name: round(figure, 3) for name, figure in measured.items()}))
