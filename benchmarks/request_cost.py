"""The CPU time of a chat's turn in the schedulers, the executor and the nodes, for two releases.

    taskset -c 0 python benchmarks/request_cost.py OLD/.venv/bin/python .venv/bin/python

A turn is a match, a reload of what that found, and an offload of the rest, by 8 ranks on four full
nodes. Each release has its own store and replica, and they work alternately, a few turns at a
time. So both meet the same disturbances. Even so, equal code can differ by 4% in one run.
Times are microseconds a turn. A ratio is the median of the pairs', the last release over the first.
"""

import argparse
import itertools
import json
import random
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from subprocess import PIPE, Popen

from kvpact import Executor, HostPool, Namespace
from kvpact.harness.cluster import local_store, reserve_port

RANKS, NODES, TURNS_A_CHAT = 8, 4, 2


class Rig(ExitStack):
    """A store, and a replica whose ranks are all in this process."""

    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__()
        self._args, self._ids, self._random = args, itertools.count(), random.Random(0)
        self._longest = args.prompt + TURNS_A_CHAT * args.blocks
        capacity = min(args.node_blocks * RANKS * args.slice_bytes, 1 << 30)
        self.store = self.enter_context(local_store(NODES, capacity, etcd_members=args.etcd))
        settings = {
            "store": self.store.url,
            "ranks": [reserve_port(self) for _ in range(RANKS)],
            "namespace": Namespace(model="cost", dtype="uint8"),
            "generation": "cost",
        }
        self.ranks = []
        for rank in range(RANKS):
            pool = HostPool(args.depth * self._longest, args.slice_bytes)
            pool.memory[: pool.slots * args.slice_bytes] = (
                self._random.randbytes(args.slice_bytes) * pool.slots
            )
            self.ranks.append(self.enter_context(Executor(pool, rank=rank, **settings)))
        for executor in self.ranks:
            executor.wait_ready()
        self._prompt = self._hashes(args.prompt)
        while not all(node.stats().evicted for node in self.store.nodes):
            self.measure()

    def measure(self) -> dict[str, float]:
        before, hits = self._used_ns(), 0
        for _ in range(self._args.chats):
            chains = [self._prompt] * self._args.depth
            for _ in range(TURNS_A_CHAT):
                chains = [chain + self._hashes(self._args.blocks) for chain in chains]
                hits += self._turn(chains)
        turns = self._args.chats * self._args.depth * TURNS_A_CHAT
        used = {part: (ns - before[part]) / 1000 / turns for part, ns in self._used_ns().items()}
        return used | {"all": sum(used.values()), "blocks hit": hits / turns}

    def _hashes(self, count: int) -> list[bytes]:
        return [self._random.randbytes(32) for _ in range(count)]

    def _turn(self, chains: list[list[bytes]]) -> int:
        reloads, offloads = [], []
        for lane, found in enumerate(self._call("match", [(chain,) for chain in chains])):
            first, hits = lane * self._longest, sum(found.ok)
            slots = range(first, first + len(found.keys))
            offloads.append((found.keys[hits:], slots[hits:]))
            if hits:
                reloads.append((found.keys[:hits], slots[:hits]))
        reloaded = self._call("reload", reloads)
        self._call("offload", offloads)
        return sum(sum(done.ok) for done in reloaded)

    def _call(self, kind: str, calls: list[tuple]) -> list:
        """Every rank makes the calls. Returns one rank's completions, in order."""
        numbered = [(next(self._ids), *call) for call in calls]
        for executor in self.ranks:
            for call in numbered:
                if not getattr(executor, kind)(*call).accepted:
                    raise SystemExit("a call was refused: the machine is too busy")
        for executor in self.ranks:
            done = []
            while len(done) < len(calls):
                done += executor.poll(1)
        return sorted(done, key=lambda completion: completion.op_id)

    def _used_ns(self) -> dict[str, int]:
        used = {"schedulers": time.thread_time_ns(), "executor": 0, "nodes": 0, "threads": 0}
        loops = {node.process.pid: "nodes" for node in self.store.nodes}
        loops[self.ranks[0].stats().executor_pid] = "executor"
        for pid in loops:
            for thread in Path(f"/proc/{pid}/task").iterdir():
                part = loops.get(int(thread.name), "threads")
                used[part] += int((thread / "schedstat").read_text().split()[0])
        return used


def serve(args: argparse.Namespace) -> None:
    with Rig(args) as rig:
        for _ in sys.stdin:
            print(json.dumps(rig.measure()), flush=True)


def compare(args: argparse.Namespace) -> None:
    def measure(rig: Popen) -> dict[str, float]:
        print(file=rig.stdin, flush=True)
        return json.loads(rig.stdout.readline())

    with ExitStack() as stack:
        rigs = []
        for python in args.pythons:
            command = [python, __file__, "--serve", *sys.argv[1:]]
            rig = Popen(command, stdin=PIPE, stdout=PIPE, text=True)
            rigs.append(stack.enter_context(rig))
            measure(rig)
        rounds, end_s = [], time.monotonic() + args.seconds
        while time.monotonic() < end_s:
            rounds.append([measure(rig) for rig in rigs])
    for part in rounds[0][0]:
        figures = [[used[part] for used in each] for each in rounds]
        ratio = median([each[-1] / each[0] for each in figures if each[0]] or [1])
        medians = "".join(f"{median(column):8.0f}" for column in zip(*figures, strict=True))
        print(f"{part:10}{medians}{ratio:8.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("pythons", nargs="+", metavar="PYTHON", help="of each release")
    add("--slice-bytes", type=int, default=4096)
    add("--blocks", type=int, default=16, help="that a turn adds")
    add("--prompt", type=int, default=0, help="blocks that all chats begin with")
    add("--depth", type=int, default=1, help="chats under way at once")
    add("--chats", type=int, default=8, help="in a row, before the other release works")
    add("--node-blocks", type=int, default=4096, help="a node's capacity, up to 1 GiB")
    add("--etcd", action="store_true", help="a store in etcd, and not a fixed list")
    add("--seconds", type=float, default=10)
    add("--serve", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    (serve if args.serve else compare)(args)


if __name__ == "__main__":
    main()
