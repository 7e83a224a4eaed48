"""Balance, and hits kept with a node away, from the real walk and 48 real indexes with no I/O.

python experiments/placement/walks.py [VARIANT ...] prints a table of journal/chains.md. With
--trace it replays the chat trace in bursts on nodes that evict, for journal/eviction.md.
"""

import argparse
import heapq
from array import array
from collections import Counter, defaultdict
from contextlib import ExitStack
from functools import partial
from itertools import count, groupby, repeat, takewhile
from multiprocessing import Pool
from pathlib import Path
from statistics import mean
from unittest.mock import patch

from msgspec.structs import replace

from kvpact import codes
from kvpact.executor import placing, prompts, walk
from kvpact.harness.workloads import Agents, Race
from kvpact.harness.workloads.trace_file import read_trace
from kvpact.identity import split_ids
from kvpact.store import forks, load
from kvpact.store.index import Index
from kvpact.wire.store_messages import Offload

NODES, BLOCK_BYTES, WARMUP_S, END_S = 48, 512, 8, 30
BURST_S = 0.25 / 12  # about as long as an offload takes
NEVER = 1 << 30


def cuts(*positions):
    return [(placing, "CUTS", positions), (walk, "CUTS", positions)]


NO_BUSHES = [(forks, "BUSHY_BLOCKS", NEVER)]
ALWAYS_CUT = [(prompts.Prompts, "reads_beginnings", True), (placing, "MAX_CUT_CHAIN_BLOCKS", NEVER)]
VARIANTS = {
    "no cuts, no bushes": cuts() + NO_BUSHES,
    "always cut, no bushes": ALWAYS_CUT + NO_BUSHES,
    "always cut": ALWAYS_CUT,
    "no cuts": cuts(),
    "one cut": cuts(128),
    "cuts of 32": cuts(*range(32, 256, 32)),
    "memory 3 s": [(load, "MEMORY_S", 3)],
    "memory 30 s": [(load, "MEMORY_S", 30)],
    "24 runs a node": [(placing, "MIN_RUNS_A_NODE", 24)],
    "kvpact": [],
}
# The workload, its replicas, its blocks a second, and whether the replicas keep prompts.
CASES = {
    "race": (Race, 8, 60_000, False),
    "race, cached": (Race, 8, 60_000, True),
    "slow race": (Race, 8, 30_000, False),
    "slow race, cached": (Race, 8, 30_000, True),
    "race of 32": (Race, 32, 60_000, False),
    "race of 32, cached": (Race, 32, 60_000, True),
    "agents, no prompt": (lambda *head: Agents(*head, 241, prompt_blocks=0), 8, 30_000, False),
}

_tags = count()


class Nodes:
    """As a walk sees the store. A block's hash is also its name."""

    def __init__(self, count, capacity_blocks):
        self.owners = self.entries = range(count)
        self.indexes = [Index(capacity_blocks * BLOCK_BYTES) for _ in self.owners]
        self.loads = [load.Load() for _ in self.owners]
        self.read, self.now = Counter(), 0.0

    def moved(self):
        return self.read + Counter(dict(enumerate(i.stats.published for i in self.indexes)))

    def usable(self, place):
        return True

    steady = usable

    def unusable_entries(self, most):
        return ()

    def walk(self, place, ids, done):
        index = self.indexes[node := place % len(self.owners)]
        reach = index.walk(split_ids(ids), index.order, False, self.now)
        reach.load = self.loads[node].report()
        reach.capacity_bytes = index.stats.capacity_bytes
        done(reach)

    def match(self, known, hashes):
        results = []
        walk.Walk(self, known, hashes, hashes, None, BLOCK_BYTES, results.append).start()
        (result,) = results
        self.offload([([hashes[copy.position]], [copy.target]) for copy in result.copies])
        return result.plan.hits, [place for place, size in result.plan.runs for _ in range(size)]

    def reload(self, hashes, places):
        for index, ids, _ in self._runs(hashes, places):
            index.published.touch(ids, 0)

    def offload(self, writes):
        """All are staged before any is published."""
        staged = []
        for hashes, places in writes:
            for index, ids, positions in self._runs(hashes, places):
                offload = Offload(next(_tags).to_bytes(16), b"g", len(hashes), 1, BLOCK_BYTES)
                arrival = index.stage(index.begin(offload, 0), positions, ids, 0, 0, True)
                index.staged(arrival, array("Q", [0] * len(ids)))
                staged.append((index, offload))
        for index, offload in staged:
            index.settle(offload.tag, bytes([codes.STORED]) * offload.count)

    def _runs(self, hashes, places):
        for place, run in groupby(range(len(places)), places.__getitem__):
            positions = list(run)
            ids = [place.to_bytes(4, "little") + hashes[at] for at in positions]
            yield self.indexes[place % len(self.owners)], ids, positions


def play(nodes, groups, cached, seed):
    """Each group is a time, and pairs of a replica and a request, which all match before any of
    them writes. Yields for each request its size, the first block wanted, and its hits' nodes."""
    known, swept, second = defaultdict(prompts.Prompts), Counter(), 1
    for nodes.now, together in groups:
        if nodes.now >= second:
            moved, second = nodes.moved(), second + 1
            for node in nodes.owners:
                nodes.loads[node].add((moved[node] - swept[node]) * BLOCK_BYTES, 1.0)
            swept = moved
        writes = []
        for replica, request in together:
            hashes = [(key + (seed << 80)).to_bytes(12) for key in request.chain]
            hits, places = nodes.match(known[replica], hashes)
            first, homes = cached * request.shared, [p % len(nodes.owners) for p in places[:hits]]
            yield len(hashes), first, homes
            if hits > first:
                known[replica].reloaded(hashes[first])
                nodes.reload(hashes[first:hits], places[first:hits])
                nodes.read.update(homes[first:])
            writes.append((hashes[hits:], places[hits:]))
        nodes.offload(writes)


def balance(case, seed):
    """The busiest node over the mean, and the mean and the least share of hits kept. No copy is
    counted on to stand in for a node that is away, so the workloads have no lasting prompt."""
    kind, replicas, rate, cached = CASES[case]
    workload, nodes = kind(seed, rate / replicas), Nodes(NODES, 1 << 17)
    each = [zip(repeat(r), workload.requests(r, replicas, 0)) for r in range(replicas)]
    due = takewhile(lambda pair: _due_s(pair) < END_S, heapq.merge(*each, key=_due_s))
    warmup, lost, hits = None, Counter(), 0
    for _, first, homes in play(nodes, groupby(due, _due_s), cached, seed):
        if nodes.now >= WARMUP_S and len(homes) > first:
            warmup, hits = warmup or nodes.moved(), hits + len(homes) - first
            lost.update({n: len(homes) - max(homes.index(n), first) for n in set(homes)})
    moved = nodes.moved() - warmup
    busiest = max(moved.values()) * NODES / moved.total()
    return busiest, 1 - lost.total() / NODES / hits, 1 - max(lost.values()) / hits


def _due_s(pair):
    return pair[1].due_s


def trace_hits(path, seed):
    """A third of `benchmarks.chains eviction`, with as large bursts for a node."""
    trace = replace(read_trace(path), split=10, copies=2, speed=12)
    due = zip(repeat(0), trace.requests(0, 1, 0))
    groups = groupby(due, lambda pair: round(_due_s(pair) / BURST_S) * BURST_S)
    played = [(size, len(homes)) for size, _, homes in play(Nodes(16, 2003), groups, False, seed)]
    return sum(hits for _, hits in played) / sum(size for size, _ in played)


def run(variant, measure, case, seed):
    with ExitStack() as patches:
        for change in VARIANTS[variant]:
            patches.enter_context(patch.object(*change))
        return measure(case, seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=VARIANTS)
    parser.add_argument("--trace", type=Path, help="print its prefix hits instead")
    parser.add_argument("--seeds", type=int, default=6)
    parser.add_argument("--processes", type=int, default=6)
    args = parser.parse_args()
    measure, cases = (trace_hits, [args.trace]) if args.trace else (balance, CASES)
    print("| |", " | ".join(map(str, cases)), "|")
    with Pool(args.processes) as pool:
        for variant in args.variants:
            cells = []
            for case in cases:
                runs = pool.map(partial(run, variant, measure, case), range(args.seeds), 1)
                if args.trace:
                    cells.append(f"{mean(runs):.2%}")
                else:
                    busiest, kept, worst = map(mean, zip(*runs, strict=True))
                    cells.append(f"{busiest:.2f}; {kept:.1%} / {worst:.0%}")
            print(f"| {variant} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
