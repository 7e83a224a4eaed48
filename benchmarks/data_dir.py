"""What a node's deciding thread spends on a request, in memory and with `--data-dir`, and how long
a resume takes.

    python benchmarks/data_dir.py [--resume CAPACITY]

It gives frames to a full node with no sockets and no slices, and counts CPU time. A request is one
walk, an offload by 8 ranks with its verdict, and a reload by 8 ranks.
"""

import argparse
import os
import random
import statistics
import tempfile
import time
from array import array
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

from msgspec import msgpack

from kvpact.node.index.index import Index
from kvpact.node.serve.node import Node
from kvpact.node.volume.directory import DataDirectory
from kvpact.protocol import codes
from kvpact.protocol.messages import SUCCESSOR_BYTES, Get, Job, Offload, Part, Put, Settle, Walk
from kvpact.sizes import parse_size

RANKS = 8
HELD_BLOCKS = 40_000
ROUNDS = 5


class Link:
    closed, queued_bytes = False, 0

    def send(self, message, payload=None):
        pass

    def flush(self):
        pass


def session_of(index):
    link = Link()
    network = SimpleNamespace(
        loop=SimpleNamespace(now=0.0),
        rng=random.Random(),
        date=time.time,
        clock=time.monotonic,
        raw_clock=time.monotonic,
        machine=bytes,
        accept=lambda listener, purpose, admit, opened, addresses: opened_by.append(opened),
    )
    opened_by = []
    node = Node(network, None, None, index, time.monotonic)
    node.context.outbound.path.turn_bytes = 1 << 30  # so that no reload waits for a turn
    opened_by[0](link, b"")
    return link.handler


def frames_of_a_request(blocks, slice_bytes, reload=True):
    place, positions = os.urandom(4), list(range(blocks))
    ids = b"".join(place + os.urandom(12) for _ in positions)
    packed = array("H", positions).tobytes()
    offload = Offload(os.urandom(16), b"g" * 16, blocks, RANKS, RANKS * slice_bytes)
    parts = [Part((rank,), (rank * slice_bytes,), slice_bytes) for rank in range(RANKS)]
    job = Job(os.urandom(16), blocks * offload.block_bytes, patience_s=1)
    requests = [
        Walk(1, ids, os.urandom(SUCCESSOR_BYTES * blocks)),
        *[Put(1, offload, part, packed, ids) for part in parts],
        Settle(offload.tag, bytes([codes.STORED]) * blocks, 1),
        *[Get(1, job, part, ids, blocks, True, 0 in part.ranks) for part in parts if reload],
    ]
    return [
        (msgpack.encode(request), array("Q", positions if isinstance(request, Put) else []))
        for request in requests
    ]


def spend(session, blocks, requests, slice_bytes=512, reload=True):
    """Microseconds a request."""
    frames = [f for _ in range(requests) for f in frames_of_a_request(blocks, slice_bytes, reload)]
    started_s = time.process_time()
    for message, sums in frames:
        if payload := session.on_frame(message, sums, slice_bytes):
            payload.arrived(True)
    return (time.process_time() - started_s) / requests * 1e6


@contextmanager
def directories(capacity_bytes):
    """Gives a function that opens the one directory, each time as a restarted node would."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield lambda: DataDirectory(Path(folder), capacity_bytes)


def index_in(directory, capacity_bytes):
    index = Index(capacity_bytes, directory.ledger)
    index.restore(directory.saved)
    return index


def request_costs():
    capacity_bytes = HELD_BLOCKS * RANKS * 512
    for blocks in (1, 16, 128):
        with directories(capacity_bytes) as opened, opened() as directory:
            for name, index in (
                ("in memory", Index(capacity_bytes)),
                ("--data-dir", index_in(directory, capacity_bytes)),
            ):
                session = session_of(index)
                spend(session, 256, HELD_BLOCKS // 256)
                costs = [spend(session, blocks, 500) for _ in range(ROUNDS)]
                cost = statistics.median(costs)
                print(
                    f"{blocks} blocks a request, {name}: {cost:.0f} us "
                    f"({min(costs):.0f}-{max(costs):.0f}), {cost / blocks:.1f} us a block"
                )


def resume_time(capacity_bytes):
    with directories(capacity_bytes) as opened:
        with opened() as directory:
            slice_bytes = capacity_bytes // HELD_BLOCKS // RANKS
            spend(
                session_of(index_in(directory, capacity_bytes)),
                16,
                HELD_BLOCKS // 16,
                slice_bytes,
                reload=False,
            )
        started_s = time.monotonic()
        with opened() as directory:
            blocks = index_in(directory, capacity_bytes).snapshot().blocks
            seconds = time.monotonic() - started_s
            print(f"resumed {blocks} blocks in {capacity_bytes >> 20} MiB in {seconds:.3f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--resume", default="1GiB", help="the capacity to resume, in /dev/shm")
    capacity = parse_size(parser.parse_args().resume)
    request_costs()
    resume_time(capacity)
