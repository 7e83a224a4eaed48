"""Rows that put chats on a store without disks."""

import argparse

from kvpact.harness.cluster import LocalStore
from kvpact.harness.load.meter import loop_cpu_ms

from .runs import bench, chosen, goodput

ON_TIME = 0.99
TINY = (
    "--replicas 2 --ranks 8 --slice-bytes 16KiB --request-blocks 3 --prompt-blocks 1 --slots 4096"
)
TINY_RATES = (4500, 6000, 9000, 13_500, 18_000, 27_000)
CHAT_BLOCKS = 24
SHORT_CHATS = {"640KiB": 60, "4KiB": 400}  # a second
RIG = "--slice-bytes 32KiB --request-blocks 200 --think 3 --slots 4096 --warmup 8"
RIG += " --recompute-rate 23.4MB --capacity 2GiB"
SMALL_RIG = f"{RIG} --store-nodes 6 --replicas 12 --rate 3900"
THIRD_OF_IT = f"{RIG} --store-nodes 2 --replicas 4 --node-mbit 1200"
FULL_LINK_RATES = (1300, 1820, 2600)  # 1,600 blocks a second fill those links, uncompressed


def tiny_requests(args: argparse.Namespace) -> dict:
    """The highest rate of tiny requests with 99% on time, and the goodput past it."""
    runs = {
        rate: bench(args, f"{TINY} --rate {rate} --seconds {args.seconds or 10}")
        for rate in sorted(args.rates or TINY_RATES)
    }
    kept_up = [
        r for r, run in runs.items() if min(run["on_time_ratio"], run["stored_ratio"]) >= ON_TIME
    ]
    highest = max(kept_up, default=None)
    past = [goodput(runs[r]) / goodput(runs[highest]) for r in runs if highest and r > highest]
    least = round(min(past), 2) if past else None
    return {"highest_rate": highest, "least_goodput_past_it": least} | _steps(runs)


def _steps(runs: dict[float, dict]) -> dict:
    names = "on_time_ratio", "stored_ratio", "hit_on_time_ratio", "compression_ratio", "violations"
    return {
        f"{r:g}": {"goodput": round(goodput(run))} | chosen(run, names) for r, run in runs.items()
    }


def node_loop(args: argparse.Namespace) -> dict:
    """Short chats that a second of a node's deciding thread serves.

    That is the thread's limit, computed from its cost at a rate that the other cores can carry.
    """
    figures = {}
    for size, usual_rate in SHORT_CHATS.items():
        rate = args.rates[0] if args.rates else usual_rate * CHAT_BLOCKS
        load = f"--slice-bytes {size} --rate {rate} --seconds {args.seconds or 10} --replicas 2"
        load += f" --request-blocks {CHAT_BLOCKS} --steady --prompt-share 0 --think 0.05"
        for nodes in (1, 4):
            with LocalStore() as store:
                for _ in range(nodes):
                    capacity = (6 << 30 if size == "640KiB" else 256 << 20) // nodes
                    store.add_node(capacity).command[0] = args.python
                store.start()
                before_ms = sum(loop_cpu_ms(node.process.pid) for node in store.nodes)
                report = bench(args, f"{load} --store {store.url}")
                used_ms = sum(loop_cpu_ms(node.process.pid) for node in store.nodes) - before_ms
            chats = goodput(report) * report["seconds"] / CHAT_BLOCKS
            own = chosen(report, ("stored_ratio", "hit_ratio"))
            figures[f"{size} on {nodes}"] = {"chats_per_s": round(1000 * chats / used_ms)} | own
    return figures


def small_rig(args: argparse.Namespace) -> dict:
    """Long chats that fill 81% of the nodes' links. `benchmarks.links valkey` is the same work."""
    return chosen(bench(args, f"{SMALL_RIG} --node-mbit 1200 --seconds {args.seconds or 25}"))


def replica_links(args: argparse.Namespace) -> dict:
    """The same with only the replicas' links capped, and 81% used."""
    return chosen(bench(args, f"{SMALL_RIG} --replica-mbit 600 --seconds {args.seconds or 25}"))


def full_links(args: argparse.Namespace) -> dict:
    """Blocks a second through capped links; give --options='--contents bfloat16'."""
    runs = {
        rate: bench(args, f"{THIRD_OF_IT} --rate {rate} --seconds {args.seconds or 15}")
        for rate in sorted(args.rates or FULL_LINK_RATES)
    }
    return {"highest_goodput": round(max(map(goodput, runs.values())))} | _steps(runs)
