"""Runs a version of kvpact through its command line, and reads its history with this one's."""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from kvpact.harness.cluster import LocalStore
from kvpact.harness.cluster.network import Host, Link, Switch
from kvpact.harness.workloads import Chat

PORT = 7400
RECOMPUTE_RATE = "23.4MB"  # 6 GB/s, scaled like the fleet's bytes by 1/256
FIGURES = "stored_ratio hit_ratio ideal_hit_ratio on_time_ratio times_sick broken_epochs causes"
WAITS = [f"{kind}_p{p}_ms" for kind in ("match", "reload", "offload") for p in (50, 99)]


def chat(args: argparse.Namespace, rate: float, seed: int = 0) -> Chat:
    """What `kvpact bench` plays with these options."""
    return Chat(seed, rate / args.replicas, request_blocks=args.request_blocks, think_s=args.think)


def capped_hosts(args: argparse.Namespace, store: LocalStore) -> list[Host]:
    switch, link = Switch(store, store.context), Link(args.node_mbit * 1e6 / 8, args.buffer_ms)
    return [switch.add_host(link) for _ in range(args.nodes)]


@contextlib.contextmanager
def running_store(args: argparse.Namespace, capped: bool) -> Iterator[str]:
    with LocalStore() as store:
        for host in capped_hosts(args, store) if capped else [None] * args.nodes:
            node = store.add_node(args.capacity, address=host and f"{host.address}:{PORT}")
            node.command[0], node.inside = args.python, host.entrance if host else ()
        store.start()
        yield store.url


def bench(args: argparse.Namespace, capped: bool, *load: object) -> dict:
    """All the figures of one run, on a new store."""
    shape = ["--replicas", args.replicas, "--ranks", args.ranks, "--slots", args.slots]
    shape += ["--slice-bytes", args.slice_bytes, "--capacity", args.capacity]
    with tempfile.TemporaryDirectory() as folder:
        history = Path(folder, "run.kvh")
        with running_store(args, capped) as store:
            words = ["bench", "--store", store, "--history", history, *shape, *load]
            subprocess.run([args.python, "-m", "kvpact", *map(str, words)], stdout=sys.stderr)
        words = ["check", "--json", "--recompute-rate", RECOMPUTE_RATE, history]
        checked = subprocess.run([sys.executable, "-m", "kvpact", *words], stdout=subprocess.PIPE)
    if not checked.stdout:
        sys.exit("the run left no history")
    return json.loads(checked.stdout)


def measure(args: argparse.Namespace) -> dict:
    load = ["--rate", args.rate, "--request-blocks", args.request_blocks, "--think", args.think]
    report = bench(args, True, *load, "--warmup", args.warmup, "--seconds", args.seconds)
    return {name: report[name] for name in (*WAITS, *FIGURES.split(), "violations")}
