"""How long single calls take in trouble. It uses only the public API. The last line is JSON.

    python benchmarks/calls.py behind      a 4-block request behind a 1,500-block reload; 8 GB
    python benchmarks/calls.py deadline    calls with deadline_s=0.05 while a node pauses

Waits are in ms, until the last rank has its result. All ranks are in this one process.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time

from kvpact import Executor, HostPool, Namespace
from kvpact.net.query import node_stats

LONG_BLOCKS, SHORT_BLOCKS, ROUNDS = 1500, 4, 15
HEAD_START_S = 0.03  # of the long reload

DEADLINE_S = 0.05
NODES, CHAINS, CHAIN_BLOCKS = 8, 24, 300
# Seconds stopped, seconds running, and how often. A hiccup is too short to be taken for death.
TROUBLES = {"hiccup": (0.3, 1.5, 6), "stutter": (0.08, 0.02, 50), "pause": (3, 0, 1)}
HEAL_S = 10


class Rig(contextlib.ExitStack):
    def __init__(self, args: argparse.Namespace, nodes: int, capacity: str, flags=()) -> None:
        super().__init__()
        self._args, self._ids = args, itertools.count()
        self._store = [self._address() for _ in range(nodes)]
        command = [sys.executable, "-m", "kvpact", "store", "--exit-with-parent"]
        self.nodes = [
            subprocess.Popen(
                [*command, "--listen", at, "--capacity", capacity, *flags], stdout=subprocess.PIPE
            )
            for at in self._store
        ]
        for node in self.nodes:
            self.callback(node.wait)
            self.callback(node.kill)
            node.stdout.readline()

    def _address(self) -> str:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            return f"127.0.0.1:{probe.getsockname()[1]}"

    def replica(self, slots: int, slice_bytes: int) -> list[Executor]:
        addresses = [self._address() for _ in range(self._args.ranks)]
        common = {"store": self._store, "ranks": addresses, "generation": "g"}
        common["namespace"] = Namespace(model="calls", dtype="uint8")
        self.pools = [HostPool(slots, slice_bytes) for _ in addresses]  # of the latest replica
        ranks = [
            self.enter_context(Executor(pool, rank=rank, **common))
            for rank, pool in enumerate(self.pools)
        ]
        for executor in ranks:
            executor.wait_ready(60)
        return ranks

    def stats(self, node: int):
        return node_stats(self._store[node])

    def submit(self, ranks: list[Executor], kind: str, *arguments, **more) -> list:
        op_id = next(self._ids)
        return [getattr(executor, kind)(op_id, *arguments, **more) for executor in ranks]

    def call(self, *arguments):
        return ended(self.submit(*arguments))

    def store(self, ranks: list[Executor], blocks: int) -> tuple[list[bytes], list[bytes]]:
        """A new chain's hashes and keys."""
        hashes = [os.urandom(16) for _ in range(blocks)]
        keys = self.call(ranks, "match", hashes).keys
        assert all(self.call(ranks, "offload", keys, range(blocks)).ok)
        return hashes, keys


def ended(submissions: list):
    results = [submission.result(30) for submission in submissions]
    return results[0]


def ms_since(began_s: float) -> float:
    return (time.monotonic() - began_s) * 1000


def behind(args: argparse.Namespace) -> dict:
    with Rig(args, args.nodes or 1, "4GiB") as rig:
        size = args.slice_bytes or 256 << 10
        own, other = rig.replica(LONG_BLOCKS + SHORT_BLOCKS, size), rig.replica(SHORT_BLOCKS, size)
        (_, long_keys), (short, _) = rig.store(own, LONG_BLOCKS), rig.store(own, SHORT_BLOCKS)

        def request_ms(ranks: list[Executor]) -> float:
            began_s, keys = time.monotonic(), rig.call(ranks, "match", short).keys
            assert all(rig.call(ranks, "reload", keys, range(SHORT_BLOCKS)).ok)
            return ms_since(began_s)

        waits = {
            "idle": [request_ms(own) for _ in range(ROUNDS)],
            "own": [],
            "other": [],
            "long": [],
        }
        slots = range(SHORT_BLOCKS, SHORT_BLOCKS + LONG_BLOCKS)
        for _, (name, ranks) in itertools.product(range(ROUNDS), [("own", own), ("other", other)]):
            began_s, reload = time.monotonic(), rig.submit(own, "reload", long_keys, slots)
            time.sleep(HEAD_START_S)
            waits[name].append(request_ms(ranks))
            assert all(ended(reload).ok)
            waits["long"].append(ms_since(began_s))
    medians = {f"{name}_ms": round(statistics.median(each), 1) for name, each in waits.items()}
    return medians | {"own_over_idle": round(medians["own_ms"] / medians["idle_ms"], 2)}


def deadline(args: argparse.Namespace) -> dict:
    """Calls are made while the node is stopped. `kept` is the share that came of the blocks before
    its first. Those are counted last, by the same calls with no deadline and the node dead."""
    with Rig(args, args.nodes or NODES, "256MiB") as rig:
        ranks = rig.replica(CHAIN_BLOCKS, args.slice_bytes or 1024)
        chains = [rig.store(ranks, CHAIN_BLOCKS) for _ in range(CHAINS)]
        calls = [("match", hashes) for hashes, _ in chains]
        calls += [("reload", keys, range(CHAIN_BLOCKS)) for _, keys in chains]
        order = itertools.cycle(sorted(range(len(calls)), key=lambda n: n % CHAINS))

        def timed(number: int) -> tuple[int, float, int]:
            began_s = time.monotonic()
            if not args.cancel:
                submissions = rig.submit(ranks, *calls[number], deadline_s=DEADLINE_S)
            else:
                submissions = rig.submit(ranks, *calls[number])
                while ms_since(began_s) < 1000 * DEADLINE_S and not submissions[-1].done():
                    time.sleep(0.001)
                for submission in submissions:
                    submission.cancel()
            hits = ended(submissions).leading_hits
            return number, ms_since(began_s), hits

        seen = {"calm": [timed(next(order)) for _ in calls]}
        stopped = threading.Event()
        for name, rhythm in TROUBLES.items():
            stopper = threading.Thread(target=stop_and_go, args=(rig.nodes[0], stopped, *rhythm))
            stopper.start()
            seen[name] = []
            while stopper.is_alive():
                if stopped.wait(0.1):
                    seen[name].append(timed(next(order)))
            time.sleep(HEAL_S if name != "pause" else 0)
        rig.nodes[0].kill()
        before = [rig.call(ranks, *call).leading_hits for call in calls * 2][len(calls) :]
    figures = {"chains_on_that_node": sum(hits < CHAIN_BLOCKS for hits in before[CHAINS:])}
    for (name, rows), kind in itertools.product(seen.items(), ("match", "reload")):
        own = [row for row in rows if calls[row[0]][0] == kind]
        troubled = [row for row in own if before[row[0]] < CHAIN_BLOCKS]
        owed = sum(before[number] for number, _, _ in troubled)
        came = sum(min(hits, before[number]) for number, _, hits in troubled)
        waits = sorted(wait_ms for _, wait_ms, _ in own)
        figures[f"{name}_{kind}"] = {
            "calls": len(own),
            "p99_ms": round(waits[len(waits) * 99 // 100], 1),
            "max_ms": round(waits[-1], 1),
            "kept": round(came / owed, 3) if owed else None,
            "others_whole": all(h == CHAIN_BLOCKS for n, _, h in own if before[n] == CHAIN_BLOCKS),
        }
    return figures


def stop_and_go(
    node: subprocess.Popen, stopped: threading.Event, stopped_s: float, running_s: float, times: int
) -> None:
    for _ in range(times):
        node.send_signal(signal.SIGSTOP)
        stopped.set()
        time.sleep(stopped_s)
        stopped.clear()
        node.send_signal(signal.SIGCONT)
        time.sleep(running_s)


def main() -> None:
    measures = {"behind": behind, "deadline": deadline}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--slice-bytes", type=int)
    parser.add_argument("--cancel", action="store_true", help="at the deadline, as 0.2.0 has none")
    args = parser.parse_args()
    os.environ.setdefault("KVPACT_LOG", "error")
    print(json.dumps({"measure": args.measure} | measures[args.measure](args)))


if __name__ == "__main__":
    main()
