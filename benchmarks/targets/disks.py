"""Rows of the disk tier."""

import argparse
import itertools
import json
import random
import shlex
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Iterable, Iterator

from ..calls import Rig, ended
from .runs import bench, chosen

TRACE = "--speed 30 --copies 4 --replicas 4 --ranks 2 --store-nodes 4 --slice-bytes 16KiB"
TRACE += " --capacity 50400KiB --slots 4096"
TRACE_ROWS = {
    "trace-0": "",
    "trace-10": "--disk-capacity 1000MiB --disk-write-share 0.1",
    "trace-25": "--disk-capacity 1000MiB --disk-write-share 0.25",
    "trace-all": "--disk-capacity 1000MiB",
    "trace-50x": "--disk-capacity 2520000KiB --contents bfloat16",
}
# Memory lasts about 1 s of these, and the disk 20 s.
SMALL = "--replicas 2 --ranks 2 --slice-bytes 8KiB --slots 4096"
TIERS = "--capacity 8MiB --disk-capacity 160MiB"
WORKLOADS = {
    "long pauses": "--rate 3000 --think 10",
    "prompt": "--rate 6000 --workload prompt --think 5",
    "agents": "--rate 12000 --workload agents",
}
RANKS, SLICE_BYTES, CHAIN_BLOCKS, CHAINS, DEPTH = 8, 2 << 20, 8, 32, 2
ON_DISK_S = 6


def _disk_dir(args: argparse.Namespace) -> str:
    return f"--disk-dir {shlex.quote(args.disk_dir)}" if args.disk_dir else ""


def trace(options: str, args: argparse.Namespace) -> dict:
    """The public trace with a disk that may write this percentage, or is 50 times the memory."""
    options += f" --trace {shlex.quote(args.trace)} {_disk_dir(args)}"
    return chosen(
        bench(args, f"{TRACE} {options}" + f" --seconds {args.seconds}" * bool(args.seconds))
    )


def _replay(args: argparse.Namespace, requests: Iterable[tuple[float, list]], options: str) -> dict:
    with tempfile.NamedTemporaryFile("w") as file:
        for at_s, blocks in requests:
            print(json.dumps({"timestamp": round(at_s * 1000), "hash_ids": blocks}), file=file)
        file.flush()
        return bench(args, f"{options} --trace {shlex.quote(file.name)}")


def _chats_among_scans(seconds: float) -> Iterator[tuple[float, list]]:
    """A few chats are far busier than the rest. Twice a second comes a one-off document."""
    rng, blocks, chats = random.Random(1), itertools.count(), [[] for _ in range(1000)]
    for step in range(round(seconds * 40)):
        chat = chats[int(len(chats) * rng.random() ** 3)]
        if len(chat) > 200:
            chat.clear()
        chat += itertools.islice(blocks, 10)
        yield step / 40, chat
        if step % 20 == 0:
            yield step / 40, list(itertools.islice(blocks, 800))


def workloads(args: argparse.Namespace) -> dict:
    """Other workloads' hits on time, over those of one LRU as large as memory and disks."""
    seconds, store = args.seconds or 40, f"{SMALL} {TIERS} {_disk_dir(args)}"
    runs = {n: bench(args, f"{store} {load} --seconds {seconds}") for n, load in WORKLOADS.items()}
    runs["scans"] = _replay(args, _chats_among_scans(seconds), store)
    return {
        name: {"of_lru": round(run["hit_on_time_ratio"] / run["ideal_hit_ratio"], 3)}
        | chosen(run, ("hit_ratio", "ideal_hit_ratio", "violations"))
        for name, run in runs.items()
    }


def power_cut(args: argparse.Namespace) -> dict:
    """Prefix hits of all earlier chats, 10 s after two nodes of six are back; takes root.

    Nothing is asked in between, which would store the lost blocks again.
    """
    chats = [list(range(100 * n, 100 * n + 64)) for n in range(200)]
    requests = [(from_s + n / 20, chat) for from_s in (0, 27) for n, chat in enumerate(chats)]
    store = f"{SMALL} {TIERS} --store-nodes 6 --faults '15.5 reboot node:0-1'"
    report = _replay(args, requests, store)
    hits, wanted = (sum(report["series"][name][27:]) for name in ("prefix_hits", "wanted"))
    return {"hit_ratio": round(hits / wanted, 4), "violations": report["violations"]}


def reads(args: argparse.Namespace) -> dict:
    """Reloads of 2 MiB slices from disk, beside what fio reads of the same file.

    The chains are read in a circle, and memory holds an eighth of them. Only bytes that the node
    says it read from its disk count.
    """
    chain_bytes, seconds = RANKS * SLICE_BYTES * CHAIN_BLOCKS, args.seconds or 8
    with tempfile.TemporaryDirectory(dir=args.disk_dir) as folder:
        flags = ["--disk", folder, "--disk-capacity", str(CHAINS * chain_bytes * 3 // 2)]
        flags += ["--disk-writes", "unlimited"]
        with Rig(argparse.Namespace(ranks=RANKS), 1, str(CHAINS * chain_bytes // 8), flags) as rig:
            figures = _reload_in_a_circle(rig, seconds)
        command = ["fio", "--name=read", f"--filename={folder}/kvpact.disk", "--readonly"]
        command += [f"--size={CHAINS * chain_bytes}", f"--runtime={round(seconds * 1000)}ms"]
        command += ["--time_based", "--rw=randread", "--bs=2m", "--direct=1", "--numjobs=8"]
        command += ["--group_reporting", "--output-format=json"]
        fio = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    figures["fio_gb_per_s"] = fio["jobs"][0]["read"]["bw_bytes"] / 1e9
    figures["of_fio"] = figures["gb_per_s"] / figures["fio_gb_per_s"]
    return {name: round(value, 3) for name, value in figures.items()}


def _reload_in_a_circle(rig: Rig, seconds: float) -> dict:
    ranks, chains = rig.replica((1 + DEPTH) * CHAIN_BLOCKS, SLICE_BYTES), []
    for pool, slot in itertools.product(rig.pools, range(CHAIN_BLOCKS)):
        pool[slot][:] = random.randbytes(SLICE_BYTES)
    for _ in range(CHAINS):
        chains.append(rig.store(ranks, CHAIN_BLOCKS)[0])
        until_s = time.monotonic() + ON_DISK_S
        while rig.stats(0).disk_blocks < len(chains) * CHAIN_BLOCKS and time.monotonic() < until_s:
            time.sleep(0.02)
    before, began_s, under_way, hits = rig.stats(0), time.monotonic(), deque(), []
    for turn, hashes in enumerate(itertools.cycle(chains)):
        if len(under_way) == DEPTH:
            hits += ended(under_way.popleft()).ok
        if time.monotonic() > began_s + seconds:
            break
        first, keys = (1 + turn % DEPTH) * CHAIN_BLOCKS, rig.call(ranks, "match", hashes).keys
        under_way.append(rig.submit(ranks, "reload", keys, range(first, first + CHAIN_BLOCKS)))
    hits += [ok for submissions in under_way for ok in ended(submissions).ok]
    took_s, read = time.monotonic() - began_s, rig.stats(0).disk_bytes_read - before.disk_bytes_read
    for pool, slot in itertools.product(rig.pools, range(CHAIN_BLOCKS)):
        assert not all(hits) or bytes(pool[CHAIN_BLOCKS + slot]) == bytes(pool[slot])
    moved = min(read, sum(hits) * RANKS * SLICE_BYTES)
    return {"gb_per_s": moved / took_s / 1e9, "hit_ratio": sum(hits) / len(hits)}
