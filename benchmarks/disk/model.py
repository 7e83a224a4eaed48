"""The real walk, index and disk tier, with no network and with drives that take no time.

    python -m benchmarks.disk.model agents [--times 20] [--share 0.1]
    python -m benchmarks.disk.model trace --trace TRACE

It prints the share of blocks that hit, and that of one LRU as large as all memory and disks.
"""

import argparse
import heapq
import json
import random
from itertools import count
from pathlib import Path
from typing import NamedTuple

from benchmarks.chains.model import BLOCK_BYTES, Nodes, lru_hits, play
from kvpact.keys.identity import split_ids
from kvpact.node.disk.budget import Allowance
from kvpact.node.disk.layout import PAGE_BYTES, SECTOR_BYTES, STORED_ENTRY
from kvpact.node.disk.seam import Disks, Port
from kvpact.node.disk.tier import Tier

# So small a block takes far more than its size on a drive. Drives and budgets get as much more.
OVERHEAD = (BLOCK_BYTES + SECTOR_BYTES + STORED_ENTRY.size) / BLOCK_BYTES
FIXED_BYTES = 100 * PAGE_BYTES  # for labels, headers, and the ends of summaries
SPEED = 1000  # or commits would take most of the budget
NODES, MEMORY_BLOCKS = 4, 400  # of each: 31 s of the public trace
REQUESTS = 12_000


class Request(NamedTuple):
    due_s: float
    chain: list[int]


class MemoryDevice:
    name = "memory"

    def __init__(self):
        self._bytes = bytearray()

    def size(self):
        return len(self._bytes)

    def resize(self, size):
        self._bytes = bytearray(size)

    def read(self, at, buffers):
        for buffer in buffers:
            buffer[:] = self._bytes[at : (at := at + len(buffer))]

    def write(self, at, buffers):
        data = b"".join(buffers)
        self._bytes[at : at + len(data)] = data

    def sync(self):
        """Nothing here outlasts the process."""

    def next_data(self, at):
        return at

    def read_log(self):
        return [], True

    def add_to_log(self, records):
        """Nothing here is revoked."""


class NodesWithDisks(Nodes):
    def __init__(self, times, share):
        super().__init__(NODES, MEMORY_BLOCKS)
        memory_bytes, self._calls = MEMORY_BLOCKS * BLOCK_BYTES, []
        allowance = Allowance(share=share * OVERHEAD) if share < 1 else Allowance()
        port = Port("memory", MemoryDevice, lambda *job: self._calls.append(job))
        disks = Disks(
            bytes(16), int(memory_bytes * times * OVERHEAD) + FIXED_BYTES, allowance, [port]
        )
        self.tiers = [
            Tier(disks, index, memoryview(bytearray(memory_bytes)), random.Random(0), list, list)
            for index in self.indexes
        ]
        self._settle()

    def prefetch(self, place, ids):
        self.tiers[place % NODES].reader.prefetch(split_ids(ids), None)

    def reload(self, hashes, places):
        for node, ids, _ in self._by_node(hashes, places):
            stream, at = self.tiers[node].stream(ids, None, True), 0
            while at < len(ids):
                if ready := stream.ready(at, len(ids) - at):
                    self.indexes[node].published.touch(ids[at : (at := at + ready)], 0)
                else:
                    self._settle()

    def offload(self, writes, *how):
        super().offload(writes, *how)
        self._settle()

    def _settle(self):
        while sum(tier.turn(self.now / SPEED) for tier in self.tiers) or self._calls:
            while self._calls:
                call, done = self._calls.pop(0)
                done(call())


def sessions(rng, keys, first, turn, turns, pause_s):
    """One begins each second. The others are functions that draw blocks, turns and seconds."""
    prompts, waiting = [[next(keys) for _ in range(8)] for _ in range(4)], []
    for now in count():
        heapq.heappush(waiting, (now, turns(), rng.choice(prompts), first()))
        while waiting and waiting[0][0] <= now:
            due_s, left, chain, more = heapq.heappop(waiting)
            yield Request(due_s, chain := chain + [next(keys) for _ in range(more)])
            if left > 1:
                heapq.heappush(waiting, (due_s + pause_s(), left - 1, chain, turn()))


def agents(rng, keys):
    """Long chains that grow a little at each of many turns. A few tools take very long."""
    return sessions(
        *(rng, keys, lambda: rng.randint(10, 40), lambda: rng.randint(1, 4)),
        lambda: rng.randint(5, 40),
        lambda: rng.lognormvariate(3, 1.7),
    )


def pauses(rng, keys):
    """Chats that come back after about as long as 20 times the memory lasts."""
    return sessions(
        *(rng, keys, lambda: rng.randint(4, 40), lambda: rng.randint(1, 10)),
        lambda: 1 + int(rng.expovariate(0.4)),
        lambda: rng.expovariate(1 / 400),
    )


def scans(rng, keys):
    """Agents, beside as many new blocks in documents that never come back."""
    for number, request in enumerate(agents(rng, keys)):
        yield request
        if not number % 20:
            yield Request(request.due_s + 1e-6, [next(keys) for _ in range(70)])


def documents(rng, keys):
    """Questions about documents, of which a few are far busier than the rest."""
    texts = [[next(keys) for _ in range(rng.randint(10, 50))] for _ in range(6000)]
    for now in count():
        yield Request(now, [*texts[int(len(texts) * rng.random() ** 3)], next(keys)])


def read_trace(path):
    rows = map(json.loads, path.read_text().splitlines())
    return [
        Request(row["timestamp"] / 1e3 + n / 1e6, row["hash_ids"]) for n, row in enumerate(rows)
    ]


WORKLOADS = {each.__name__: each for each in (agents, pauses, scans, documents)}


def measure(requests, times, share):
    nodes = NodesWithDisks(times, share) if times else Nodes(NODES, MEMORY_BLOCKS)
    played = [(size, len(read)) for size, read in play(nodes, requests, 0)]
    wanted, hits = map(sum, zip(*played, strict=True))
    lru = lru_hits(requests, NODES * MEMORY_BLOCKS * (1 + times))

    def total(name):
        return sum(getattr(index.stats, name) for index in nodes.indexes)

    return {
        "hits": hits / wanted,
        "lru": lru / wanted,
        "over_lru": hits / lru,
        "write_share": total("disk_bytes_written") / OVERHEAD / total("stored_bytes"),
        "gain_of_twice_the_disk": total("missed_for_space") / wanted,
        "gain_of_no_budget": total("missed_for_budget") / wanted,
    }


def draw(workload, requests=REQUESTS):
    drawn = WORKLOADS[workload](random.Random(0), count(1))
    return [next(drawn) for _ in range(requests)]


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=["trace", *WORKLOADS])
    parser.add_argument("--trace", type=Path, help="in Mooncake's format")
    parser.add_argument("--times", type=float, default=20, help="the disks' size, over memory's")
    parser.add_argument("--share", type=float, default=1, help="that they may write; 1 for all")
    args = parser.parse_args(arguments)
    if args.workload == "trace" and not args.trace:
        parser.error("name a --trace")
    requests = read_trace(args.trace) if args.workload == "trace" else draw(args.workload)
    figures = measure(requests, args.times, args.share)
    print(json.dumps({name: round(figure, 3) for name, figure in figures.items()}))


if __name__ == "__main__":
    main()
