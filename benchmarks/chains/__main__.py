"""What keeping a conversation on a few nodes gains and costs. Each measure prints JSON.

    python -m benchmarks.chains away --workload agents [--prompt-cache] [--plain-keys]

    away      prefix hits kept while each node in turn is paused; new chains while one is dead
    map       prefix hits kept when a node joins a store in etcd, and when one drains
    balance   the busiest node, the extra copies and the reload wait; --link-rate caps each node
    eviction  hits against an LRU, in a store that holds 31 s of the trace's new blocks
    match     a match of a 240-block chain on an idle store

The trace is Mooncake's conversation_trace.jsonl, with each block split in ten.
"""

import argparse
import contextlib
import json
import os
import statistics
from collections.abc import Iterator

from kvpact.harness.cluster import Context, LocalStore, local_store
from kvpact.harness.plan import Plan
from kvpact.harness.workloads import Request, Script
from kvpact.harness.workloads.requests import prompt_keys, turn_keys
from kvpact.sizes import parse_size

from .probe import Probe, sample
from .traffic import SPLIT, new_parser, plan_for, play, workload_for

TURNOVER_S = 31  # 30 TB at the fleet's peak
MATCH_BLOCKS = 240
MATCH_CHAINS = 200
MATCH_GAP_S = 0.03


@contextlib.contextmanager
def filled(args: argparse.Namespace, etcd_members: int = 0) -> Iterator[tuple[LocalStore, Plan]]:
    """A store that the workload has run on, and that has evicted nothing."""
    with (
        open(os.devnull, "a+b") as log,
        local_store(
            args.nodes, args.capacity, etcd_members=etcd_members, context=Context(log)
        ) as store,
    ):
        plan = plan_for(args, workload_for(args), store=store.url)
        play(plan)
        assert not any(node.stats().evicted for node in store.nodes), "give more --capacity"
        yield store, plan


def figures(source: object, *names: str) -> dict:
    return {name: getattr(source, name) for name in names}


def prefix_hits(plan: Plan, requests: list[Request]) -> int:
    with Probe(plan) as probe:
        return probe.prefix_hits(requests)


def away(args: argparse.Namespace) -> dict:
    with filled(args) as (store, plan):
        requests, kept = sample(plan), []
        calm = prefix_hits(plan, requests)
        for node in store.nodes[:: args.every]:
            with Probe(plan) as probe:
                node.pause()
                kept.append(probe.prefix_hits(requests))
                node.resume()
        calm = max(calm, prefix_hits(plan, requests))
        with Probe(plan) as probe:
            store.nodes[kept.index(min(kept)) * args.every].kill()
            dead, whole = probe.prefix_hits(requests), probe.stored_whole(sample(plan, later=1))
    return {
        "hits": calm,
        "nodes_paused": len(kept),
        "kept_mean": statistics.mean(kept) / calm,
        "kept_worst": min(kept) / calm,
        "kept_worst_dead": dead / calm,
        "stored_whole_worst_dead": whole,
    }


def map_changes(args: argparse.Namespace) -> dict:
    with filled(args, etcd_members=1) as (store, plan):
        assert store.etcd
        requests, admin = sample(plan), store.etcd.admin()
        calm = prefix_hits(plan, requests)
        store.add_node(args.capacity).start()
        store.etcd.wait_formed(args.nodes + 1)
        joined = prefix_hits(plan, requests)
        admin.start_drain(store.nodes[0].address)
        admin.wait_drained(store.nodes[0].address, 120)
        drained = prefix_hits(plan, requests)
    return {"hits": calm, "kept_at_join": joined / calm, "kept_at_drain": drained / joined}


def balance(args: argparse.Namespace) -> dict:
    faults = f"0 slow node:* delay=0 rate={args.link_rate}" if args.link_rate else ""
    report = play(plan_for(args, workload_for(args), faults))
    moved, requests, cpu = (report.busiest_node[name] for name in ("bytes", "requests", "cpu_s"))
    names = "extra_copy_ratio", "reload_p50_ms", "reload_p99_ms", "hit_ratio", "stored_ratio"
    busiest = {"over_mean": moved.over_mean, "requests_per_s": requests.per_s, "cores": cpu.per_s}
    return {f"busiest_{name}": value for name, value in busiest.items()} | figures(report, *names)


def eviction(args: argparse.Namespace) -> dict:
    """The whole trace, from an empty store. Checking so many blocks would take minutes."""
    trace = workload_for(args)
    distinct = max(sum(request.stretches[-1]) for request in trace.recorded) * SPLIT * args.copies
    blocks = round(distinct * TURNOVER_S / trace.recorded[-1].at_s / args.nodes)
    whole = {"seconds": trace.seconds, "warmup_s": 0}
    capacity_bytes = blocks * args.ranks * args.slice_bytes
    report = play(plan_for(args, trace, capacity_bytes=capacity_bytes, **whole), checked=False)
    names = "hit_ratio", "ideal_hit_ratio", "stored_ratio", "extra_copy_ratio"
    return {"blocks_a_node": blocks} | figures(report, *names)


def match(args: argparse.Namespace) -> dict:
    """Chains behind one short prompt are stored, and then each is matched and not reloaded."""
    prompt = prompt_keys(0, SPLIT)
    chains = [[*prompt, *turn_keys(n, MATCH_BLOCKS - SPLIT)] for n in range(MATCH_CHAINS)]
    requests = [
        Request(0, n * MATCH_GAP_S, chain=chain, shared=MATCH_BLOCKS)
        for n, chain in enumerate(chains * 3)
    ]
    stored_s = MATCH_CHAINS * MATCH_GAP_S
    more = {"replicas": 1, "prompt_cache": True, "warmup_s": stored_s + 1, "seconds": 3 * stored_s}
    report = play(plan_for(args, Script(requests), **more))
    assert not report.stored_per_s, "a chain was not found whole"
    return figures(report, "match_p50_ms", "match_p99_ms")


MEASURES = {
    "away": away,
    "map": map_changes,
    "balance": balance,
    "eviction": eviction,
    "match": match,
}


def main() -> None:
    parser = new_parser(__doc__, MEASURES)
    add = parser.add_argument
    add("--copies", type=int, default=6, help="of the trace")
    add("--prompt-cache", action="store_true")
    add("--plain-keys", action="store_true")
    add("--every", type=int, default=1, metavar="N", help="pause only every Nth node")
    add("--ranks", type=int, default=2)
    add("--slice-bytes", type=parse_size, default=256)
    add("--slots", type=int)
    add("--capacity", type=parse_size, default=64 << 20, help="of a node")
    add("--link-rate", help="of a node, such as 20MB")
    add("--rate", type=float, default=60_000, help="blocks a second in all")
    args = parser.parse_args()
    os.environ.setdefault("KVPACT_LOG", "error")
    if args.measure == "eviction" and args.workload != "trace":
        parser.error("eviction is measured on the trace")
    if args.measure == "eviction" and args.ranks * args.slice_bytes % 512:
        parser.error("a node counts a block in units of 512 bytes, so make it a multiple")
    if args.workload == "trace" and args.measure != "match" and not args.trace:
        parser.error("give --trace, or another --workload")
    run = figures(args, "measure", "workload", "prompt_cache", "plain_keys", "link_rate")
    print(json.dumps(run | MEASURES[args.measure](args)))


if __name__ == "__main__":
    main()
