"""One real node under a fleet's links: idle, restarted, and flooded with walks.

python -m benchmarks.many_links [--links 14900]

Each link has an executor's own `Nodes`, and eight of them share a replica's `Tracker`. They treat
the node as one of a large store in etcd.
"""

import argparse
import gc
import multiprocessing
import os
import random
import signal
import sys
import time
from collections import Counter
from functools import partial
from itertools import pairwise
from select import EPOLLIN

from kvpact.backends.native import addresses
from kvpact.backends.native.backend import NativeBackend
from kvpact.backends.placement import FixedList
from kvpact.backends.task import WALK, Batch, Task
from kvpact.executor.transfer import nodes
from kvpact.harness.cluster import LocalStore
from kvpact.health.tracker import Healed, Tracker, View, admits
from kvpact.inherited import start_afresh
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.query import node_stats
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import Identify
from kvpact.timing import TICK_S

PROCESSES, RANKS = 3, 8
SHORT_BLOCKS, LONG_BLOCKS = 24, 512  # of a walk
IDENTITY = Identify(b"i" * 16, b"g" * 16, "a model")
CHAIN = random.Random(0).randbytes(16 * LONG_BLOCKS)
DIALS_PER_S = 1500  # at the start
AWAY_S, WATCHED_S = 1.5, 10.0
LONGEST_TURN_S, FULL_SHARE_S, MOST_LOAD = 0.01, 5.0, 1.1


class Replica:
    def __init__(self, fleet, address):
        self._fleet, self._address, self._tracker, self.view = fleet, address, Tracker(), View({})
        backend = partial(NativeBackend, FixedList([address]))
        self.ranks = []
        for rank in range(RANKS):
            who = (rank,), fleet.network, 4096, random.getrandbits(60), None
            self.ranks.append(nodes.Nodes(backend, *who, self, partial(self._report, rank)))

    def walk(self, blocks):
        rank = random.choice(self.ranks)
        if (share := rank.shares.get(self._address)) and not admits(
            share[0], random.getrandbits(30)
        ):
            return self.lost(None, 0)
        task = Task(0, WALK, CHAIN[: 16 * blocks], chain=b"next" * blocks, identity=IDENTITY)
        rank.submit(Batch(task, self._address, WALK, range(blocks)))
        self._fleet.awake[rank] = None

    def reached(self, batch, reach):
        self._fleet.counts["overloaded" if reach.jammed else "answered"] += 1

    def lost(self, batch, code):
        self._fleet.counts["lost"] += 1

    def next_claims(self, task):
        return ()

    def replaced(self, node):
        pass

    def tick(self):
        if (view := self._tracker.view(self._fleet.loop.now)) != self.view:
            self._fleet.counts["sick"] += _is_sick(view) and not _is_sick(self.view)
            self._fleet.counts["relapses"] += _is_sick(view) and _is_recovering(self.view)
            self.view = view
            for rank in self.ranks:
                rank.see(view)
                self._fleet.awake[rank] = None

    def _report(self, rank, news):
        if isinstance(news, Healed):
            self._tracker.healed(news.node, self._fleet.loop.now)
        else:
            self._tracker.trouble(rank, news, self._fleet.loop.now)
        self._fleet.troubled[self] = None


def _is_sick(view):
    return any(standing.prober is not None for standing in view.nodes.values())


def _is_recovering(view):
    return bool(view.nodes) and not _is_sick(view)


class Fleet:
    """One process's replicas. It is sent a rate and size of walks, and answers with its counts."""

    def __init__(self, pipe, address, count):
        gc.disable()  # its own pauses would pass for the node's
        nodes.SMALL_STORE_NODES, addresses.ADDRESS_CHECK_S = 0, 1e9
        self.loop = loop = Loop()
        self.network = TcpNetwork(loop, Pump(loop, 1), os.environb[b"KVPACT_SECRET"])
        self.counts, self.awake, self.troubled = Counter(), {}, {}
        self._pipe, self._replicas, self._rate, self._due_s = pipe, [], 0, 0.0
        loop.watch(pipe.fileno(), EPOLLIN, self._answer)
        tick_s = 0.0
        while True:
            if len(self._replicas) < min(count, loop.now * DIALS_PER_S / RANKS / PROCESSES):
                self._replicas.append(replica := Replica(self, address))
                self.awake |= dict.fromkeys(replica.ranks)
            while self._rate and self._due_s < loop.now:
                self._due_s += random.expovariate(self._rate)
                random.choice(self._replicas).walk(self._blocks)
            if loop.now >= tick_s:
                tick_s = loop.now + TICK_S
                self._tick()
            loop.flush()
            loop.run_once(0.002)

    def _tick(self):
        for replica in list(self.troubled):
            replica.tick()
            if not replica.view.nodes:
                del self.troubled[replica]
        for rank in list(self.awake):
            rank.tick(alone=False, owes_unsent=False)
            if rank.idle:
                del self.awake[rank]

    def _answer(self, _):
        rate, self._blocks = self._pipe.recv()
        if rate != self._rate:
            self._rate, self._due_s = rate, self.loop.now
        self.counts["wary"] = sum(bool(rank.shares) for rank in self.awake)
        self._pipe.send(self.counts)
        self.counts = Counter()


def be_node(address, longest_s):
    """`kvpact store`, which notes the CPU time of its loop's longest turn."""
    from kvpact.cli import main
    from kvpact.node.serve.node import Node

    turn, last_s = Node.turn, None

    def timed_turn(node):
        nonlocal last_s
        now_s = time.thread_time()
        longest_s.value, last_s = max(longest_s.value, now_s - (last_s or now_s)), now_s
        return turn(node)

    Node.turn = timed_turn
    main(["store", "--exit-with-parent", "--listen", address, "--capacity", "64MiB"])


class Stage:
    def __init__(self, store, links):
        self._store, self.address = store, store.address()
        self._context = multiprocessing.get_context("spawn")
        self.longest_s = self._context.Value("d", lock=False)
        self.start_node()
        self._pipes, self.blocks = [], SHORT_BLOCKS
        for _ in range(PROCESSES):
            near, far = self._context.Pipe()
            self._start(Fleet, far, self.address, links // RANKS // PROCESSES)
            self._pipes.append(near)

    def start_node(self):
        self.longest_s.value = -1
        self.node = self._start(be_node, self.address, self.longest_s)
        while self.longest_s.value < 0 and self.node.is_alive():
            time.sleep(0.01)

    def run(self, walks_per_s, seconds):
        """The counts of this time. "wary" is of the ranks that end it with less than a share."""
        self._tell(walks_per_s)
        self.longest_s.value = 0
        return self.go_on(walks_per_s, seconds)

    def go_on(self, walks_per_s, seconds):
        time.sleep(seconds)
        return self._tell(walks_per_s)

    def stats(self):
        return node_stats(self.address, os.environ["KVPACT_SECRET"], timeout_s=30)

    def _tell(self, walks_per_s):
        for pipe in self._pipes:
            pipe.send((walks_per_s / PROCESSES, self.blocks))
        return sum((pipe.recv() for pipe in self._pipes), Counter())

    def _start(self, target, *arguments):
        process = self._context.Process(target=target, args=arguments)
        process.start()
        self._store.callback(process.kill)
        return process


def restart(stage, walks_per_s):
    """Loads are those of the worst second. A handshake counts as one message."""
    stage.run(walks_per_s, 1)
    before, began_s = stage.stats(), time.monotonic()
    stage.run(walks_per_s, 4)
    usual = (stage.stats().requests - before.requests) / (time.monotonic() - began_s)
    os.kill(stage.node.pid, signal.SIGTERM)
    stage.node.join()
    stage.run(walks_per_s, AWAY_S)
    stage.start_node()
    began_s, whole_s, total, loads = time.monotonic(), 0.0, Counter(), [(0.0, 0)]
    walks = [(0.0, 0)]
    while (age_s := time.monotonic() - began_s) < WATCHED_S:
        if age_s > loads[-1][0] + 1:
            walks.append((age_s, total["answered"] + total["overloaded"]))
            stats = stage.stats()
            loads.append((time.monotonic() - began_s, stats.requests + stats.connections))
        counts = stage.go_on(walks_per_s, 0.1)
        total += counts
        whole_s = time.monotonic() - began_s + 0.1 if counts["wary"] else whole_s
    work, peak = (
        max((b[1] - a[1]) / (b[0] - a[0]) for a, b in pairwise(samples)) / calm
        for samples, calm in ((walks, walks_per_s), (loads, usual))
    )
    yield f"restart: its full share after {whole_s:.1f} s", whole_s < FULL_SHARE_S
    yield f"restart: {total['relapses']} relapses", not total["relapses"]
    yield f"restart: {work:.2f} times its usual work", work <= MOST_LOAD
    yield f"restart: {peak:.2f} times its usual {usual:,.0f} messages a second", peak <= MOST_LOAD
    print(f"       it has {stats.connections:,} links after {WATCHED_S:g} s")


def scenes(stage, args):
    stage.run(0, args.links / DIALS_PER_S + 3)
    links = stage.stats().connections
    stage.run(0, 8)
    turn_s = stage.longest_s.value
    yield (
        f"{links:,} idle links: the longest turn is {1000 * turn_s:.1f} ms",
        turn_s < LONGEST_TURN_S,
    )
    for blocks in (LONG_BLOCKS, SHORT_BLOCKS):
        stage.blocks, flood = blocks, f"{args.flood:,} walks of {blocks} blocks a second"
        counts = stage.run(args.flood, 5)
        told = ", ".join(f"{counts[how]:,} {how}" for how in ("answered", "overloaded", "lost"))
        yield f"{flood}: {told}, {counts['sick']} times sick", not counts["sick"]
        stage.run(0, 6)
    yield from restart(stage, args.walks)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=14_904)
    parser.add_argument("--walks", type=int, default=1280, help="a second, around the restart")
    parser.add_argument("--flood", type=int, default=20_000, help="walks a second")
    args = parser.parse_args()
    start_afresh()
    os.environ["KVPACT_SECRET"] = os.urandom(16).hex()
    missed = False
    with LocalStore() as store:
        for line, met in scenes(Stage(store, args.links), args):
            print(f"{'met   ' if met else 'MISSED'} {line}", flush=True)
            missed |= not met
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
