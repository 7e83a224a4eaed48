"""Uneven traffic on real store nodes, counted by the nodes themselves.

A viral prompt: a quarter of all requests start with the same blocks. Prints how much the busiest
node moves, handles and computes, over the mean. A stampede: many replicas offload one new prefix
at once. Prints how many times its bytes reached the store.
"""

import argparse
import os
import random
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from kvpact import Executor, HostPool, Namespace, Verdict
from kvpact.sizes import parse_size
from kvpact.wire.query import node_stats

SLOTS = 1024
TIMEOUT_S = 60
VIRAL_SHARE = 0.25
VIRAL_SHAPES = [
    (1, 1),
    (1, 4),
    (1, 16),
    (1, 24),
    (1, 32),
    (1, 128),
    (16, 16),
    (16, 128),
    (128, 128),
]
"""Blocks shared, and blocks in a chain."""
STAMPEDE_BLOCKS = 128


@contextmanager
def store_nodes(count, capacity):
    """Starts the nodes, and yields their processes by address."""
    command = [sys.executable, "-m", "kvpact", "store", "--listen", "127.0.0.1:0"]
    command += ["--capacity", capacity, "--threads", "1", "--exit-with-parent"]
    with ExitStack() as stack:
        processes = []
        for _ in range(count):
            process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        yield {process.stdout.readline().split()[-1]: process for process in processes}


def free_addresses(count):
    with ExitStack() as stack:
        servers = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [f"127.0.0.1:{server.getsockname()[1]}" for server in servers]


@contextmanager
def replica(nodes, rank_count, slice_bytes, slots=SLOTS):
    """Yields one executor a rank, all driven from this process."""
    with ExitStack() as stack:
        ranks, executors = free_addresses(rank_count), []
        for rank in range(rank_count):
            pool = HostPool(slots, slice_bytes)
            stack.callback(pool.close)
            executor = Executor(
                pool,
                store=",".join(nodes),
                ranks=ranks,
                rank=rank,
                namespace=Namespace(model="uneven", dtype="uint8"),
                generation="g1",
            )
            executors.append(stack.enter_context(executor))
        for executor in executors:
            executor.wait_ready(TIMEOUT_S)
        yield executors


def submit(executors, kind, keys, **options):
    return [getattr(e, kind)(None, keys, range(len(keys)), **options) for e in executors]


def agreed(submissions):
    """Waits for every rank, and returns the first one's completion."""
    first, *others = [submission.result(TIMEOUT_S) for submission in submissions]
    if any(other.verdicts != first.verdicts for other in others):
        raise RuntimeError("ranks reported different verdicts")
    return first


def serve(executors, chain, **options):
    """Reloads a chain's stored prefix and offloads the rest. Returns the prefix's length."""
    prefix = agreed([executor.lookup(None, chain) for executor in executors]).leading_hits
    if prefix:
        prefix = agreed(submit(executors, "reload", chain[:prefix])).leading_hits
    if chain[prefix:]:
        agreed(submit(executors, "offload", chain[prefix:], **options))
    return prefix


@contextmanager
def counting(nodes, *counters):
    """Yields a list that is filled, at the end, with how much each node's counters rose."""

    def totals():
        return [sum(getattr(stats, c) for c in counters) for stats in map(node_stats, nodes)]

    before, rises = totals(), []
    yield rises
    rises += [end - start for start, end in zip(before, totals(), strict=True)]


def busiest_over_mean(loads):
    return max(loads) * len(loads) / sum(loads)


def cpu_ns(nodes):
    """Each node's CPU time over all its threads, more finely than in clock ticks."""
    return [
        sum(int(f.read_text().split()[0]) for f in Path(f"/proc/{p.pid}/task").glob("*/schedstat"))
        for p in nodes.values()
    ]


def viral(nodes, executors, shared, length, blocks):
    rng = random.Random(f"{shared} of {length}")
    prompt = [rng.randbytes(16) for _ in range(shared)]
    start = cpu_ns(nodes)
    with counting(nodes, "bytes_in", "bytes_out") as moved, counting(nodes, "requests") as handled:
        for _ in range(blocks // length):
            head = prompt if rng.random() < VIRAL_SHARE else []
            serve(executors, head + [rng.randbytes(16) for _ in range(length - len(head))])
    used = [after - before for before, after in zip(start, cpu_ns(nodes), strict=True)]
    return map(busiest_over_mean, (moved, handled, used))


def stampede(nodes, replicas, slice_bytes, rounds, if_absent):
    """Returns the copies received, the share of blocks that failed, and a round's seconds."""
    verdicts, start = [], time.monotonic()
    with counting(nodes, "bytes_in") as received:
        for _ in range(rounds):
            keys = [os.urandom(16) for _ in range(STAMPEDE_BLOCKS)]
            racing = [submit(each, "offload", keys, if_absent=if_absent) for each in replicas]
            verdicts += [verdict for each in racing for verdict in agreed(each).verdicts]
    blocks = rounds * STAMPEDE_BLOCKS
    return (
        sum(received) / (blocks * len(replicas[0]) * slice_bytes),
        verdicts.count(Verdict.FAILED) / len(verdicts),
        (time.monotonic() - start) / rounds,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store-nodes", type=int, default=48)
    parser.add_argument("--replicas", type=int, default=16, help="in the stampede")
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--slice-bytes", type=parse_size, default="64KiB")
    parser.add_argument("--capacity", default="64MiB", help="of a node")
    parser.add_argument("--blocks", type=int, default=48_000, help="in each viral run")
    parser.add_argument("--rounds", type=int, default=30, help="of the stampede")
    parser.add_argument(
        "--viral", type=int, nargs=2, action="append", metavar=("SHARED", "CHAIN"), help="in blocks"
    )
    args = parser.parse_args()
    with store_nodes(args.store_nodes, args.capacity) as nodes, ExitStack() as stack:
        shape = nodes, args.ranks, args.slice_bytes, STAMPEDE_BLOCKS
        replicas = [stack.enter_context(replica(*shape)) for _ in range(args.replicas)]
        for if_absent in (False, True):
            copies, failed, round_s = stampede(
                nodes, replicas, args.slice_bytes, args.rounds, if_absent
            )
            print(
                f"{args.replicas} replicas offload one prefix, {if_absent=}: moved {copies:.2f}x, "
                f"{failed:.1%} failed, {round_s * 1000:.0f} ms a round",
                flush=True,
            )
        for shared, length in args.viral or VIRAL_SHAPES:
            blocks = min(args.blocks, length * args.blocks // 10)
            moved, handled, used = viral(nodes, replicas[0], shared, length, blocks)
            print(
                f"{shared} viral blocks, chains of {length}: the busiest node has {moved:.2f}x the "
                f"bytes, {handled:.2f}x the requests, {used:.2f}x the CPU",
                flush=True,
            )


if __name__ == "__main__":
    main()
