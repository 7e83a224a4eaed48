"""Turns the options of `kvpact bench` into a plan, and refuses those that make none."""

import argparse
import os
import re
import secrets
import shlex
import time
from pathlib import Path

import msgspec

from kvpact.harness.errors import HarnessError
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.plan import RELAYED_ACTIONS, Plan, Spread
from kvpact.harness.workloads.requests import Chat, Script, Workload
from kvpact.harness.workloads.trace import pace, read_trace
from kvpact.wire.address import parse_addresses

PEAK_BLOCKS_PER_S = 85_000 / 240  # one replica's share of the fleet's offloads and reloads
DEFAULT_SECONDS = 10.0
DEFAULT_CAPACITY_BYTES = 1 << 30
ETCD_MEMBERS = 3
MAX_RUN_S = 60_000
MAX_MACHINES = 100_000
# By default each half of a pool holds this much load, within these bounds.
POOL_S = 1.5
POOL_BYTES = 256 << 20
POOL_SLOTS = 16_384


def plan_from(args: argparse.Namespace) -> Plan:
    workload, seconds = _trace(args) if args.trace else _chat(args)
    spread, fixed_list = _spread(args), args.store and "://" not in args.store
    plan = Plan(
        name=f"bench-{spread.start_unix_s:.0f}" if spread else fresh_name(),
        workload=workload,
        replicas=args.replicas,
        ranks=args.ranks,
        slice_bytes=args.slice_bytes,
        slots=args.slots or default_slots(workload, args.slice_bytes),
        seconds=seconds,
        warmup_s=args.warmup,
        patience_s=args.patience,
        store_nodes=_count_nodes(args.store) if fixed_list else args.store_nodes,
        capacity_bytes=args.capacity or (0 if args.store else DEFAULT_CAPACITY_BYTES),
        store=args.store,
        store_options=_words(args.store_options),
        etcd_members=ETCD_MEMBERS if args.etcd else 0,
        max_queued_blocks=args.max_queued_blocks,
        if_absent=args.if_absent,
        naive_retries=args.naive_retries,
        own_cores=args.own_cores,
        valkey=args.valkey,
        spread=spread,
    )
    if args.faults is not None:
        plan = msgspec.structs.replace(plan, faults=read_schedule(args.faults, plan, args.seed))
    _validate(plan)
    return plan


def fresh_name() -> str:
    return f"bench-{secrets.token_hex(4)}"


def default_slots(workload: Workload, slice_bytes: int) -> int:
    wanted = round(workload.blocks_per_s * POOL_S) if isinstance(workload, Chat) else POOL_SLOTS
    return max(workload.largest_operation, min(wanted, POOL_BYTES // slice_bytes, POOL_SLOTS))


def _count_nodes(store: str) -> int:
    try:
        return len(parse_addresses(store))
    except ValueError as error:
        raise HarnessError(f"--store: {error}") from None


def _words(text: str) -> list[str]:
    try:
        return shlex.split(text)
    except ValueError as error:
        raise HarnessError(f"--store-options: {error}") from None


def _chat(args: argparse.Namespace) -> tuple[Chat, float]:
    if args.speed:
        raise HarnessError("--speed is for --trace; set the chat's pace with --rate")
    mix = re.fullmatch(r"([0-9]{1,9}):([0-9]{1,9})", args.mix)
    if not mix or not int(mix[1]) or int(mix[2]) > 99 * int(mix[1]):
        raise HarnessError(f"--mix is like 60:25, with at least 1% offloads, not {args.mix!r}")
    chat = Chat(
        seed=args.seed,
        blocks_per_s=args.rate / args.replicas if args.rate else PEAK_BLOCKS_PER_S,
        reload_share=int(mix[2]) / (int(mix[1]) + int(mix[2])),
        request_blocks=args.request_blocks,
        think_s=args.think,
        prompts=args.prompts,
        prompt_share=args.prompt_share,
        rewrite_share=args.rewrite_share,
        steady=args.steady,
    )
    return chat, args.warmup + (args.seconds or DEFAULT_SECONDS)


def _trace(args: argparse.Namespace) -> tuple[Script, float]:
    if args.speed and args.rate:
        raise HarnessError("give --speed or --rate, not both: each sets the trace's pace")
    if args.naive_retries:
        raise HarnessError("--naive-retries is for the chat workload, not for --trace")
    trace, speed = read_trace(Path(args.trace)), args.speed or 1.0
    if args.rate and trace.listed[-1].due_s:
        speed = args.rate * trace.listed[-1].due_s / sum(len(r.chain) for r in trace.listed)
    whole_s = trace.listed[-1].due_s / speed + 0.1
    seconds = min(whole_s, args.warmup + args.seconds) if args.seconds else whole_s
    return pace(trace, speed, seconds), seconds


def _spread(args: argparse.Namespace) -> Spread | None:
    needed = (args.rank_machines, args.machine, args.start_at)
    if not any((*needed, args.store_machines)):
        return None
    if not all(needed):
        raise HarnessError("a run on many machines needs --rank-machines, --machine and --start-at")
    ranks, nodes = _hosts(args.rank_machines), _hosts(args.store_machines or args.rank_machines)
    if args.machine not in ranks + nodes:
        raise HarnessError(f"--machine {args.machine} is in neither list of machines")
    if not 0 < args.start_at - time.time() < MAX_RUN_S:
        raise HarnessError(f"--start-at must lie shortly ahead of now, which is {time.time():.0f}")
    loopback = all(host == "localhost" or host.startswith("127.") for host in ranks + nodes)
    if not loopback and not os.environ.get("KVPACT_SECRET"):
        raise HarnessError("off loopback, set KVPACT_SECRET to the same value on every machine")
    return Spread(ranks, nodes, args.first_port, args.start_at)


def _hosts(text: str) -> list[str]:
    hosts = []
    for item in text.split(","):
        match = re.fullmatch(r"([\w.-]+)(?:\[([0-9]{1,9})-([0-9]{1,9})\]([\w.-]*))?", item.strip())
        if not match or (match[2] and not 0 <= int(match[3]) - int(match[2]) < MAX_MACHINES):
            raise HarnessError(f"{item!r} is neither a host nor a range such as gpu[0-99]")
        stem, first, last, tail = match.groups()
        numbers = range(int(first), int(last) + 1) if first else ()
        hosts += [f"{stem}{n:0{len(first)}}{tail}" for n in numbers] or [stem]
    return hosts


def _validate(plan: Plan) -> None:
    largest, actions = plan.workload.largest_operation, {fault.action for fault in plan.faults}
    block_bytes = plan.ranks * plan.slice_bytes
    if plan.slots < largest:
        raise HarnessError(f"--slots must be at least {largest}, the longest operation")
    if not plan.store and plan.capacity_bytes < block_bytes:
        raise HarnessError(f"--capacity must hold at least one block, of {block_bytes} bytes")
    if plan.valkey and (plan.store or plan.spread or plan.etcd_members):
        raise HarnessError("--valkey starts a store on one machine; name any other with --store")
    if plan.seconds > MAX_RUN_S:
        raise HarnessError(f"a run lasts up to {MAX_RUN_S} s; use --seconds or --speed")
    if plan.warmup_s >= plan.seconds:
        raise HarnessError(f"--warmup is longer than the trace, which lasts {plan.seconds:.1f} s")
    if plan.spread and actions & set(RELAYED_ACTIONS):
        raise HarnessError(
            "partition and slow work on one machine; across machines, do them in the network "
            "and name them to `kvpact check --faults`"
        )
    if plan.etcd_members and (plan.store or plan.spread or plan.valkey):
        raise HarnessError("--etcd starts kvpact nodes on one machine; name others with --store")
    if not (plan.etcd_members or plan.store) and any(fault.needs_etcd for fault in plan.faults):
        raise HarnessError("join, drain, isolate and faults of etcd need --etcd")
    if len(plan.late_nodes()) == plan.store_nodes:
        raise HarnessError("at least one node must be there from the start, and not join")
    if plan.store and any(fault.touches_store for fault in plan.faults):
        raise HarnessError(
            "faults act only on the run's own processes, which the nodes of --store are not; "
            "do them yourself and name them to `kvpact check --faults`"
        )
