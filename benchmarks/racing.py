"""Many replicas offload one new prefix at once. Prints how many times its bytes reach the store."""

import argparse
import itertools
import os
import socket
import time
from contextlib import ExitStack

from kvpact import Executor, HostPool, Namespace, Verdict
from kvpact.harness.cluster import local_store
from kvpact.sizes import parse_size

TIMEOUT_S = 60
WAYS = ("plain", "placed")


def open_replica(stack, store, args):
    """One executor a rank, all driven from this process."""
    with ExitStack() as ports:
        servers = [
            ports.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(args.ranks)
        ]
        ranks = [f"127.0.0.1:{server.getsockname()[1]}" for server in servers]
    options = {"store": store.url, "namespace": Namespace("racing", "uint8"), "generation": "g1"}
    pools = [HostPool(args.blocks, args.slice_bytes) for _ in ranks]
    executors = [
        stack.enter_context(Executor(pool, ranks=ranks, rank=rank, **options))
        for rank, pool in enumerate(pools)
    ]
    for executor in executors:
        executor.wait_ready(TIMEOUT_S)
    return executors


def finish(submissions):
    """Waits for every rank, and returns the first one's completion."""
    first, *_ = [submission.result(TIMEOUT_S) for submission in submissions]
    return first


OP_IDS = itertools.count()


def race(replicas, way, blocks):
    """Every replica matches, if its keys are placed, before any offloads."""
    hashes = [os.urandom(16) for _ in range(blocks)]
    op_id = next(OP_IDS)
    keys = [
        finish([e.match(op_id, hashes) for e in replica]).keys if way == "placed" else hashes
        for replica in replicas
    ]
    racing = [
        [e.offload(op_id, own, range(blocks), if_absent=True) for e in replica]
        for replica, own in zip(replicas, keys, strict=True)
    ]
    return [verdict for submissions in racing for verdict in finish(submissions).verdicts]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store-nodes", type=int, default=48)
    parser.add_argument("--replicas", type=int, default=16)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--slice-bytes", type=parse_size, default="64KiB")
    parser.add_argument("--blocks", type=int, default=128, help="in the prefix")
    parser.add_argument("--rounds", type=int, default=30)
    args = parser.parse_args()
    prefix_bytes = args.blocks * args.ranks * args.slice_bytes
    with local_store(args.store_nodes, "128MiB", ["--threads", 1]) as store, ExitStack() as stack:
        replicas = [open_replica(stack, store, args) for _ in range(args.replicas)]

        def received():
            return sum(node.stats().bytes_in for node in store.nodes)

        for way in WAYS:
            before, began_s = received(), time.monotonic()
            verdicts = [v for _ in range(args.rounds) for v in race(replicas, way, args.blocks)]
            round_ms = 1000 * (time.monotonic() - began_s) / args.rounds
            moved = (received() - before) / (args.rounds * prefix_bytes)
            failed = verdicts.count(Verdict.FAILED) / len(verdicts)
            print(f"{way}: moved {moved:.2f}x, {failed:.1%} failed, {round_ms:.0f} ms a round")


if __name__ == "__main__":
    main()
