"""A short request on an idle replica, with each rank in a process of its own."""

import argparse
import multiprocessing
import shlex
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

from ..compare import config
from ..compare.processes import Processes, cpu_s
from ..compare.schedule import OFFLOAD, RELOAD
from ..compare.summary import percentile_ms
from ..compare.systems.base import Operation
from ..compare.systems.kvpact import Kvpact

SHAPE = "kvpact --replicas 1 --blocks 4 --slice-bytes 4KiB --depth 1"
GAP_S = 0.012
SPIN_S = 0.0003  # before each start, so that a rank's own waking is not counted
REST_S = 3.0


def short_request(args: argparse.Namespace) -> dict:
    """A match and a reload of 4 small blocks, and what the executors take at rest.

    A wait runs from the ranks' common start until the last has its completion.
    """
    parser = argparse.ArgumentParser()
    config.add_arguments(parser)
    shape = config.from_arguments(parser.parse_args(shlex.split(f"{SHAPE} {args.options}")))
    with (
        tempfile.TemporaryDirectory() as scratch,
        Processes(shape.store_cores) as stores,
        Processes(shape.cores) as ranks,
    ):
        system, pipes = Kvpact(shape, stores, Path(scratch)), []
        for rank in range(shape.ranks):
            ours, theirs = multiprocessing.Pipe()
            with theirs:
                ranks.fork(_be_rank, system, rank, theirs)
            pipes.append(ours)
        for pipe in pipes:
            pipe.recv()
        first_s = time.monotonic() + 0.1
        starts_s = [first_s + n * GAP_S for n in range(1 + round((args.seconds or 5) / GAP_S))]
        for pipe in pipes:
            pipe.send(starts_s)
        waits_s = list(map(max, zip(*[pipe.recv() for pipe in pipes], strict=True)))
        helpers = ranks.descendants()
        before_s = cpu_s(helpers)
        time.sleep(REST_S)
        resting_s = cpu_s(helpers) - before_s
        memory = sum(psutil.Process(pid).memory_full_info().pss for pid in helpers)
    return {
        **{f"p{p}_ms": round(percentile_ms(waits_s, p / 100), 2) for p in (50, 90, 99)},
        "executors_and_keepers": len(helpers),
        "their_mib": round(memory / 2**20, 1),
        "their_cores_at_rest": round(resting_s / REST_S, 4),
    }


def _be_rank(system: Kvpact, rank: int, pipe: Connection) -> None:
    client, count = system.connect(0, rank), system.config.blocks
    hashes, size = [b"%d" % block for block in range(count)], count * system.config.slice_bytes
    sent, reloaded = client.memory[:size], client.memory[size : 2 * size]

    def request(index: int, kind: int, slots: range) -> bytes:
        client.submit(Operation(index, kind, range(count), hashes, slots, 0))
        while not (done := client.poll(1)):
            pass
        return done[0][1]

    sent[:] = bytes((rank + at) % 251 for at in range(size))
    assert all(request(0, OFFLOAD, range(count)))
    pipe.send(None)
    waits_s = []
    for index, start_s in enumerate(pipe.recv()):
        reloaded[:] = bytes(size)
        time.sleep(max(0, start_s - SPIN_S - time.monotonic()))
        while time.monotonic() < start_s:
            pass
        hits = request(index, RELOAD, range(count, 2 * count))
        waits_s.append(time.monotonic() - start_s)
        assert all(hits) and bytes(reloaded) == bytes(sent)
    pipe.send(waits_s)
    time.sleep(10 * REST_S)
