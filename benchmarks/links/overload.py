"""Steps of load in one run. Each step has chats of its own, so a turn finds its prefix only if
the overloaded store took the earlier turns. A step's first seconds are left out of its figures."""

import argparse
import itertools
import json
import os
import statistics
import tempfile

from . import rig

LOADS = (0.8, 3, 10)
RUNGS, RUNG_S, RUNG_FACTOR = 6, 5, 1.3
CARRIED = 0.9  # of a rung's rate
FIRST_RUNG_BYTES_A_CORE_S = 110 << 20
STEP_BITS = 52  # a block's id has its step's number above these


def play(args: argparse.Namespace, capped: bool, rates: list[float], step_s: int) -> dict:
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as trace:
        for (step, rate), replica in itertools.product(enumerate(rates), range(args.replicas)):
            requests = rig.chat(args, rate, step).requests(replica, args.replicas, 0)
            for request in itertools.takewhile(lambda r: r.due_s < step_s, requests):
                ids = [step << STEP_BITS | block for block in request.chain]
                at_ms = 1000 * (step * step_s + request.due_s)
                print(json.dumps({"timestamp": at_ms, "hash_ids": ids}), file=trace)
        trace.flush()
        return rig.bench(args, capped, "--trace", trace.name)


def per_s(report: dict, name: str, begin_s: int, end_s: int) -> float:
    return statistics.mean(report["series"][name][begin_s:end_s])


def goodput_per_s(report: dict, begin_s: int, end_s: int) -> float:
    return sum(per_s(report, name, begin_s, end_s) for name in ("stored", "prefix_hits"))


def steps(args: argparse.Namespace, capped: bool, carried: float) -> dict:
    step_s = args.warmup + args.seconds
    report = play(args, capped, [load * carried for load in LOADS], step_s)
    figures = {"carried_per_s": round(carried)}
    for step, load in enumerate(LOADS):
        span = step * step_s + args.warmup, (step + 1) * step_s
        hits = per_s(report, "prefix_hits", *span)
        usual_hits = per_s(report, "prefix_hits", args.warmup, step_s)
        figures[f"{load}x"] = {
            "goodput_of_carried": round(goodput_per_s(report, *span) / carried, 3),
            "stored_per_s": round(per_s(report, "stored", *span)),
            "hits_per_s": round(hits),
            "hits_of_usual": round(hits / usual_hits, 3) if usual_hits else None,
        }
    names = ("times_sick", "broken_epochs", "causes", "violations")
    return figures | {name: report[name] for name in names}


def on_links(args: argparse.Namespace) -> dict:
    """At the usual mix the offloads fill the inbound links first, and the reloads come on top."""
    inbound_per_s = args.nodes * args.node_mbit * 1e6 / 8 / (args.ranks * args.slice_bytes)
    return steps(args, True, inbound_per_s / (1 - rig.chat(args, 1).reload_share))


def on_cores(args: argparse.Namespace) -> dict:
    """The load generator shares the cores. A first run climbs until the load is too high."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    carried = args.carried or climb(args)
    return steps(args, False, carried) if carried else {"carried_per_s": 0}


def climb(args: argparse.Namespace) -> float:
    """The highest goodput on a ladder of rates, which goes on while its top rung is carried."""
    rate = args.cores * FIRST_RUNG_BYTES_A_CORE_S / (args.ranks * args.slice_bytes)
    while True:
        rates = [rate * RUNG_FACTOR**rung for rung in range(RUNGS)]
        ladder = play(args, False, rates, RUNG_S)
        begins_s = range(0, RUNGS * RUNG_S, RUNG_S)
        goodputs = [goodput_per_s(ladder, at_s + 1, at_s + RUNG_S) for at_s in begins_s]
        if goodputs[-1] < CARRIED * rates[-1]:
            return max(goodputs)
        rate = rates[-3]
