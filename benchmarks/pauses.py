"""How long a node's deciding thread stops to tidy up, on real processes.

    python -m benchmarks.pauses [large] [mixed] [crumbs]

large   Fills a node with 5 million small blocks, restarts it, and retires them. Needs 15 GB.
mixed   A large offload lands on a node that is full of small blocks. Needs 7 GB.
crumbs  The cost of 2 MiB slices before a tenant of small blocks comes, and after it has left.

A *turn* is one pass of the node's loop. Each is timed in the thread's own CPU time, which leaves
out whatever else the machine was doing, and on the clock, less the time that it was free to sleep.
"""

import argparse
import os
import random
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import count

from kvpact import Executor, HostPool, Namespace
from kvpact.cli import main as kvpact_main
from kvpact.net.query import ask_nodes
from kvpact.protocol.queries import AskStats

HOST = "127.0.0.1"
TARGET_S = 0.010


def be_timed_node(arguments):
    """`kvpact store`, which prints its longest turns at each SIGUSR1."""
    from kvpact.net.loop import Loop

    longest, run_once, last = [0.0, 0.0, 0], Loop.run_once, None

    def timed(loop, timeout_s):
        nonlocal last
        run_once(loop, timeout_s)
        now = time.monotonic(), time.thread_time()
        if last:
            wall_s, cpu_s = now[0] - last[0] - timeout_s, now[1] - last[1]
            over = longest[2] + (cpu_s > TARGET_S)
            longest[:] = max(longest[0], wall_s, cpu_s), max(longest[1], cpu_s), over
        last = now

    def report(*_):
        print(*longest, time.process_time(), flush=True)
        longest[:] = 0.0, 0.0, 0

    Loop.run_once = timed
    signal.signal(signal.SIGUSR1, report)
    kvpact_main(["store", *arguments])


def free_address():
    with socket.create_server((HOST, 0)) as listener:
        return f"{HOST}:{listener.getsockname()[1]}"


class Node:
    def __init__(self, stack, capacity_bytes, *flags):
        self.address = free_address()
        self._command = [sys.executable, "-m", __spec__.name, "node", "--listen", self.address]
        self._command += ["--capacity", str(capacity_bytes), "--exit-with-parent", *flags]
        self.start()
        stack.callback(self.kill)

    def start(self):
        self.process = subprocess.Popen(self._command, stdout=subprocess.PIPE, text=True)
        assert self.process.stdout.readline().startswith("listening")

    def kill(self):
        self.process.kill()
        self.process.communicate()

    def stats(self):
        return ask_nodes([self.address], AskStats(0))[0]

    def times(self):
        """Since the last call: the longest turn on the clock and in CPU time, and how many turns
        took too much CPU time. Then the process's CPU time in all."""
        self.process.send_signal(signal.SIGUSR1)
        return [float(word) for word in self.process.stdout.readline().split()]

    def report(self, what):
        wall_s, cpu_s, over, _ = self.times()
        print(
            f"{what}: longest turn {wall_s * 1e3:.1f} ms, or {cpu_s * 1e3:.1f} ms of CPU time; "
            f"{over:.0f} took over {TARGET_S * 1e3:.0f} ms of CPU time",
            flush=True,
        )


class Replica:
    def __init__(self, stack, node, name, slice_bytes, slots, ranks=1):
        addresses, self._ids = [free_address() for _ in range(ranks)], count(1)
        self.ranks = [
            Executor(
                HostPool(slots=slots, slice_bytes=slice_bytes),
                store=node.address,
                ranks=addresses,
                rank=rank,
                namespace=Namespace(model=name, dtype="uint8"),
                generation=name,
            )
            for rank in range(ranks)
        ]
        for executor in self.ranks:
            stack.enter_context(executor).wait_ready(60)

    def start(self, kind, *arguments):
        op_id = next(self._ids)
        return [getattr(executor, kind)(op_id, *arguments) for executor in self.ranks]

    def run(self, kind, *arguments):
        return finish(self.start(kind, *arguments))

    def store(self, chains):
        """All at once. Returns how many blocks were stored."""
        matches = [self.start("match", chain) for chain in chains]
        keys = [finish(match).keys for match in matches]
        offloads = [self.start("offload", some, range(len(some))) for some in keys]
        return sum(sum(finish(offload).ok) for offload in offloads)

    def fill(self, blocks, chain_blocks, at_once=8):
        rounds = range(-(-blocks // (chain_blocks * at_once)))
        return sum(self.store([fresh(chain_blocks) for _ in range(at_once)]) for _ in rounds)


def finish(submissions):
    results = [submission.result() for submission in submissions]
    return results[0]


def fresh(blocks):
    return [os.urandom(16) for _ in range(blocks)]


def keep_asking(replica, chain, seconds):
    """Returns how many of its matches missed."""
    until_s, missed = time.monotonic() + seconds, 0
    while time.monotonic() < until_s:
        missed += replica.run("match", chain).leading_hits < len(chain)
        time.sleep(0.002)
    return missed


def large(stack, options):
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    node = Node(stack, options.blocks * 2400, "--data-dir", folder)  # a ledger that lists them all
    old, new = (Replica(stack, node, name, 512, 24) for name in ("old", "new"))
    node.times()
    node.report(f"growing to {old.fill(options.blocks, 24)} blocks")
    chat = fresh(24)
    assert new.store([chat]) == 24
    time.sleep(0.5)
    for _ in range(3):
        node.kill()
        began_s = time.monotonic()
        node.start()
        listening_s = time.monotonic() - began_s
        while not new.run("match", chat).leading_hits:
            time.sleep(0.005)
        hit_s = time.monotonic() - began_s
        print(f"resuming: listening after {listening_s:.2f} s, first hit after {hit_s:.2f} s")
        missed, stored = keep_asking(new, chat, 1), new.fill(24_000, 24)
        missed += keep_asking(new, chat, 8)
        node.report(f"the 9 s after that ({missed} matches missed, {stored} of 24000 stored)")
    command = [sys.executable, "-m", "kvpact", "retire", "old", "--store", node.address, "--force"]
    began_s, missed = time.monotonic(), 0
    with subprocess.Popen(command):
        while node.stats().blocks > 24 + 3 * 24_000:  # the new generation's
            missed += keep_asking(new, chat, 1)
    node.report(f"retiring (freed in {time.monotonic() - began_s:.0f} s, {missed} matches missed)")


def churn(small, capacity_bytes, turnovers):
    """Chains of many lengths, some of which are used again, so that their space is well mixed."""
    rng, chains, written = random.Random(0), [], 0
    while written < turnovers * capacity_bytes:
        chains += [fresh(rng.randint(1, 15)) for _ in range(16)]
        written += small.store(chains[-16:]) * 4096
        recent = chains[-capacity_bytes // (16 * 4096) :]
        for match in [small.start("match", chain) for chain in rng.sample(recent, 4)]:
            finish(match)


def mixed(stack, options):
    node = Node(stack, capacity_bytes := 4 << 30)
    small, big = (
        Replica(stack, node, "small", 4096, 16),
        Replica(stack, node, "big", 2 << 20, 96, 8),
    )
    for _ in range(3):
        big.store([fresh(96)])
    node.report("large blocks alone")
    churn(small, capacity_bytes, 1.25)
    node.report("small blocks take the node over")
    for blocks in (1, 2, 96, 1, 2, 96):
        began_s, stored = time.monotonic(), big.store([fresh(blocks)])
        node.report(
            f"a large offload ({stored} of {blocks} stored in {time.monotonic() - began_s:.2f} s)"
        )


def crumbs(stack, options):
    """Two nodes take turns, so that a change in the machine's load slows both alike."""
    capacity_bytes, ranks, blocks = 1 << 30, options.ranks, 8
    nodes = [Node(stack, capacity_bytes) for _ in range(2)]
    bigs = [Replica(stack, node, "big", 2 << 20, blocks, ranks) for node in nodes]
    with ExitStack() as visit:
        churn(Replica(visit, nodes[1], "small", 4096, 16), capacity_bytes, 2)
    chains = capacity_bytes // (blocks * ranks * (2 << 20))
    for turnover in range(1, 21):
        walls_s, cpus_s = [[], []], [-node.times()[3] for node in nodes]
        for _ in range(chains):
            for big, wall_s in zip(bigs, walls_s, strict=True):
                began_s, keys = time.monotonic(), big.run("match", fresh(blocks)).keys
                for kind in ("offload", "reload"):
                    assert all(big.run(kind, keys, range(blocks)).ok)
                wall_s.append(time.monotonic() - began_s)
        cpus_s = [cpu_s + node.times()[3] for cpu_s, node in zip(cpus_s, nodes, strict=True)]
        slower = statistics.median(walls_s[1]) / statistics.median(walls_s[0])
        print(
            f"turnover {turnover} after the small blocks: {slower:.2f} times slower than a node "
            f"that never had any, and {cpus_s[1] / cpus_s[0]:.2f} times its CPU time",
            flush=True,
        )


def main():
    if sys.argv[1:2] == ["node"]:
        return be_timed_node(sys.argv[2:])
    parts = {part.__name__: part for part in (large, mixed, crumbs)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("parts", nargs="*", metavar="PART", help="by default, all three")
    parser.add_argument("--blocks", type=int, default=5_000_000, help="for `large`")
    parser.add_argument("--ranks", type=int, default=1, help="for `crumbs`")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(parts):
        parser.error(f"there is no part called {unknown.pop()}")
    for name in options.parts or parts:
        with ExitStack() as stack:
            parts[name](stack, options)


if __name__ == "__main__":
    main()
