"""The workloads of every measure, and one checked run of any of them."""

import argparse
from collections.abc import Collection
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from kvpact.harness.checks import check_history
from kvpact.harness.checks.findings import Findings
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.history.outcomes import concatenate, join_replicas
from kvpact.harness.options import LONG_PROMPT, default_slots, fresh_name
from kvpact.harness.plan import Plan
from kvpact.harness.report.figures import Report, summarize
from kvpact.harness.run import run
from kvpact.harness.workloads import Agents, Chat, Race, Request, Script, Workload
from kvpact.harness.workloads.requests import draw, prompt_keys, turn_keys
from kvpact.harness.workloads.trace_file import read_trace

WORKLOADS = ("trace", "agents", "forks", "prompt", "race")
SPLIT = 10  # Mooncake's blocks have 512 tokens
AGENT_SESSIONS = 241
FORKED_PREFIXES, FORKED_BLOCKS, FORK_TURNS, FORK_TURN_BLOCKS = 3, 1000, 4, 8


def new_parser(description: str, measures: Collection[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("measure", choices=measures)
    add("--workload", choices=WORKLOADS, default="trace")
    add("--trace", type=Path)
    add("--nodes", type=int, default=48)
    add("--replicas", type=int, default=8)
    add("--warmup", type=float, default=8)
    add("--seconds", type=float, default=22)
    return parser


def workload_for(args: argparse.Namespace) -> Workload:
    each = args.rate / args.replicas
    if args.workload == "trace":
        trace = replace(read_trace(args.trace), split=SPLIT, copies=args.copies)
        return replace(trace, speed=args.rate * trace.seconds / trace.blocks)
    if args.workload == "forks":
        return forks(args)
    if args.workload == "agents":
        return Agents(1, each, AGENT_SESSIONS)
    return Race(1, each) if args.workload == "race" else Chat(1, each, think_s=3, **LONG_PROMPT)


def forks(args: argparse.Namespace) -> Script:
    """Agents that each fork from one of a few long prefixes, and take a few short turns a second
    apart. It goes on beyond the run, for a probe."""
    per_s = round(args.rate / FORKED_BLOCKS)
    requests = []
    for number in range(round((args.warmup + args.seconds + 20) * per_s)):
        second, seat = divmod(number, per_s)
        earlier, turn = divmod(second + seat, FORK_TURNS)
        agent = earlier * per_s + seat
        prefix = prompt_keys(int(draw(1, agent)[0] * FORKED_PREFIXES), FORKED_BLOCKS)
        chain = [*prefix, *turn_keys(agent, (turn + 1) * FORK_TURN_BLOCKS)]
        requests.append(Request(0, number / per_s, (), (), chain, len(prefix), FORK_TURN_BLOCKS))
    return Script(requests)


def plan_for(args: argparse.Namespace, workload: Workload, faults: str = "", **more: Any) -> Plan:
    plan = Plan(
        name=fresh_name(),
        workload=workload,
        replicas=args.replicas,
        ranks=args.ranks,
        slice_bytes=args.slice_bytes,
        slots=args.slots or default_slots(workload, args.slice_bytes),
        seconds=args.warmup + args.seconds,
        warmup_s=args.warmup,
        store_nodes=args.nodes,
        capacity_bytes=args.capacity,
        placed_keys=not args.plain_keys,
        ids="all" if args.plain_keys else "matches",
        prompt_cache=args.prompt_cache,
        node_sample_s=1.0,
    )
    plan = replace(plan, **more)
    return replace(plan, faults=read_schedule(faults, plan)) if faults else plan


def play(plan: Plan, checked: bool = True) -> Report:
    history = run(plan, lambda _: None)
    if not checked:
        return summarize(
            history, concatenate([own for own, _ in join_replicas(history)]), Findings(0)
        )
    findings, outcomes = check_history(history)
    if findings.violations:
        print(*(line for line in findings.lines() if " kept " not in line), sep="\n")
    return summarize(history, outcomes, findings)
