"""Turns the options of `kvpact bench` into a plan, and refuses those that make none."""

import argparse
import math
import os
import re
import secrets
import shlex
import time
from pathlib import Path
from typing import Any

import msgspec

from kvpact.harness.cluster.network import Link
from kvpact.harness.errors import HarnessError
from kvpact.harness.faults.schedule import read_schedule
from kvpact.harness.plan import RECOMPUTE_BYTES_PER_S, RELAYED_ACTIONS, Fault, Plan, Spread
from kvpact.harness.workloads import Agents, Chat, Race, Script, Steps, Tenants, Trace, Workload
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S
from kvpact.harness.workloads.trace_file import read_trace
from kvpact.store_option.locator import FixedStore, parse_store

# The options that shape each built-in workload, by the names of its fields.
_CHAT = ["mix", "request_blocks", "think_s", "prompts", "prompt_share", "rewrite_share", "steady"]
SHAPES = {
    "chat": [*_CHAT, "prompt_blocks"],
    "prompt": [*_CHAT, "prompt_blocks"],
    "agents": ["prompt_blocks", "sessions", "turns"],
    "race": ["prompt_blocks"],
    "trace": ["speed", "split", "copies", "echo", "time_unit"],
}
LONG_PROMPT = {"prompts": 1, "prompt_blocks": 200, "request_blocks": 160, "reload_share": 0.7}
DEFAULT_SECONDS = 10.0
DEFAULT_CAPACITY_BYTES = 1 << 30
ETCD_MEMBERS = 3
FEW_NODES = 8
SAMPLES_PER_S = 100  # of all the nodes on one machine
MAX_RUN_S = 60_000
MAX_MACHINES = 100_000
# By default each half of a pool holds this much load, within these bounds.
POOL_S = 1.5
POOL_BYTES = 256 << 20
POOL_SLOTS = 16_384


def plan_from(args: argparse.Namespace) -> Plan:
    workload, seconds = _trace(args) if args.trace else _built_in(args)
    workload = _with_tenants(args, workload)
    spread, named = _spread(args), _named_store(args.store)
    plain_keys = args.plain_keys or args.naive_retries
    options = _words(args.store_options)
    if args.data_dir and (args.store or args.valkey):
        raise HarnessError("--data-dir is for the kvpact nodes that the run starts")
    if args.data_dir:
        options += ["--data-dir", str(Path(args.data_dir).expanduser() / "node-{node}")]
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
        store_nodes=len(named.nodes) if isinstance(named, FixedStore) else args.store_nodes,
        capacity_bytes=args.capacity or (0 if args.store else DEFAULT_CAPACITY_BYTES),
        store=args.store,
        store_options=options,
        etcd_members=len(spread.etcd_machines) if spread else ETCD_MEMBERS * args.etcd,
        placed_keys=not plain_keys,
        ids=args.ids or ("all" if plain_keys else "matches"),
        prompt_cache=args.prompt_cache,
        node_sample_s=_node_sample_s(args.store_nodes, spread),
        max_queued_blocks=args.max_queued_blocks,
        deadline_s=args.deadline,
        naive_retries=args.naive_retries,
        own_cores=args.own_cores,
        valkey=args.valkey,
        spread=spread,
        node_link=_link(args, args.node_mbit),
        replica_link=_link(args, args.replica_mbit),
        cap_device=args.cap_device,
        recompute_bytes_per_s=args.recompute_rate or RECOMPUTE_BYTES_PER_S,
        replica_machines=args.replica_machines,
        contents=args.contents,
        disk_capacity_bytes=args.disk_capacity or 0,
        disk_write_share=args.disk_write_share or 1.0,
        disk_dir=args.disk_dir and str(Path(args.disk_dir).expanduser()),
        racks=args.racks or 0,
        retain_s=args.retain_s,
        retain_share=args.retain_share,
        expire_s=args.expire_s,
        copies=args.block_copies,
        copies_share=args.copies_share,
    )
    validate_machines(plan)
    _validate_disks(args)
    _validate_racks(plan)
    _validate_links(args, plan)
    if args.faults is not None:
        plan = msgspec.structs.replace(plan, faults=read_schedule(args.faults, plan, args.seed))
    _validate(plan)
    return plan


def validate_machines(plan: Plan) -> None:
    if (plan.replica_machines or 1) > plan.ranks:
        raise HarnessError(f"--replica-machines is at most the number of ranks, {plan.ranks}")
    if plan.spread and plan.replica_machines != 1:
        raise HarnessError("--replica-machines stages machines, and --rank-machines has real ones")


def _validate_disks(args: argparse.Namespace) -> None:
    if (args.disk_write_share or args.disk_dir) and not args.disk_capacity:
        raise HarnessError("--disk-write-share and --disk-dir need --disk-capacity")
    if args.disk_capacity and (args.store or args.valkey):
        raise HarnessError("--disk-capacity is for the kvpact nodes that the run starts")
    if args.disk_dir and not Path(args.disk_dir).expanduser().is_dir():
        raise HarnessError(f"--disk-dir {args.disk_dir} is no folder")


def _validate_racks(plan: Plan) -> None:
    if plan.racks and (plan.store or plan.valkey):
        raise HarnessError("--racks is for the kvpact nodes that the run starts")
    if plan.copies > 1 and not plan.store and (plan.valkey or (plan.racks or plan.store_nodes) < 2):
        raise HarnessError("--block-copies 2 needs kvpact nodes in two racks, or two without racks")
    if plan.copies_share < 1 and not (plan.copies > 1 and plan.tenants):
        raise HarnessError("--copies-share needs --block-copies 2, and tenants")
    if plan.racks > plan.store_nodes:
        raise HarnessError(f"--racks is at most the number of nodes, {plan.store_nodes}")


def _link(args: argparse.Namespace, mbit: float | None) -> Link | None:
    shape = {name: getattr(args, name) for name in ("buffer_ms", "loss", "mtu")}
    given = {name: value for name, value in shape.items() if value is not None}
    return Link(mbit * 1e6 / 8, **given) if mbit else None


def _validate_links(args: argparse.Namespace, plan: Plan) -> None:
    real = args.cap_device or args.capped_outside
    if (args.loss or args.mtu or args.replica_mbit) and not plan.makes_links:
        raise HarnessError(
            "--replica-mbit, --loss and --mtu shape the links that a run makes on one machine, "
            "for its own nodes; give --node-mbit or --replica-mbit, and no --store or machines"
        )
    if args.buffer_ms and not (plan.makes_links or args.cap_device):
        raise HarnessError("--buffer-ms is for links that the run caps; see --node-mbit")
    if real and (plan.makes_links or not plan.node_link):
        raise HarnessError(
            "--cap-device and --capped-outside need --node-mbit, and many machines or --store"
        )
    if plan.node_link and not (plan.makes_links or real):
        raise HarnessError(
            "on many machines or with --store, --node-mbit needs --cap-device or --capped-outside"
        )
    if args.cap_device and plan.store:
        raise HarnessError("--cap-device is for the run's own nodes; see --capped-outside")
    if args.cap_device and not re.fullmatch(r"\w[\w.-]{0,14}", args.cap_device):
        raise HarnessError(f"--cap-device is a name such as eth0, not {args.cap_device!r}")


def _node_sample_s(nodes: int, spread: Spread | None) -> float:
    """Often, so that more is known of their evictions. But every sample costs a handshake."""
    a_machine = nodes / len(spread.store_machines) if spread else nodes
    return 0.1 if nodes <= FEW_NODES else max(0.5, a_machine / SAMPLES_PER_S)


def fresh_name() -> str:
    return f"bench-{secrets.token_hex(4)}"


def default_slots(workload: Workload, slice_bytes: int) -> int:
    wanted = POOL_SLOTS
    if not isinstance(workload, Script | Steps | Trace):
        wanted = round(workload.blocks_per_s * POOL_S)
    return max(workload.least_slots, min(wanted, POOL_BYTES // slice_bytes, POOL_SLOTS))


def _named_store(store: str | None) -> object:
    try:
        return store and parse_store(store)
    except ValueError as error:
        raise HarnessError(f"--store: {error}") from None


def _words(text: str) -> list[str]:
    try:
        return shlex.split(text)
    except ValueError as error:
        raise HarnessError(f"--store-options: {error}") from None


def _shape(args: argparse.Namespace, name: str) -> dict[str, Any]:
    """The options that were given for the workload. One that is for another is refused."""
    fields = sorted({field for fields in SHAPES.values() for field in fields})
    given = {field: getattr(args, field) for field in fields if getattr(args, field) is not None}
    for field in given.keys() - SHAPES[name]:
        flag = "--" + field.removesuffix("_s").replace("_", "-")
        homes = " or ".join(workload for workload, fields in SHAPES.items() if field in fields)
        raise HarnessError(f"{flag} is for the {homes} workload, and this run has {name}")
    if args.naive_retries and name != "chat":
        raise HarnessError(f"--naive-retries is for the chat workload, and this run has {name}")
    return given


def _built_in(args: argparse.Namespace) -> tuple[Workload, float]:
    name = args.workload or "chat"
    shape, seconds = _shape(args, name), args.warmup + (args.seconds or DEFAULT_SECONDS)
    blocks_per_s = args.rate / args.replicas if args.rate else PEAK_BLOCKS_PER_S
    if name == "race":
        return Race(args.seed, blocks_per_s, **shape), seconds
    if name == "agents":
        return agents_for(args.replicas, args.seed, blocks_per_s, **shape), seconds
    if "mix" in shape:
        shape["reload_share"] = _reload_share(shape.pop("mix"))
    shape = (LONG_PROMPT if name == "prompt" else {}) | shape
    chat = Chat(args.seed, blocks_per_s, fixed_load=args.naive_retries, **shape)
    if "prompt_blocks" in shape and chat.prompt_share > chat.most_prompt_share:
        raise HarnessError(
            f"prompts of {chat.prompt_blocks} blocks fit {chat.most_prompt_share:.1%} of requests, "
            f"not {chat.prompt_share:.0%}; raise --request-blocks or the reloads of --mix"
        )
    return chat, seconds


def _with_tenants(args: argparse.Namespace, traffic: Workload) -> Workload:
    if args.flood and not args.tenants:
        raise HarnessError("--flood needs --tenants")
    if not args.tenants:
        return traffic
    if args.naive_retries or not isinstance(traffic, Chat | Agents):
        raise HarnessError("--tenants is for chats and agents, without --naive-retries")
    return Tenants(traffic, args.tenants, args.flood or 0.0)


def agents_for(replicas: int, seed: int, blocks_per_s: float, **shape: Any) -> Agents:
    """By default with as many sessions as leave each about a second between its turns."""
    sessions = max(2, round(replicas * blocks_per_s / Agents(seed, 1).prefix_blocks))
    while math.gcd(sessions, replicas) > 1:
        sessions += 1
    return Agents(seed, blocks_per_s, **{"sessions": sessions} | shape)


def _reload_share(text: str) -> float:
    mix = re.fullmatch(r"([0-9]{1,9}):([0-9]{1,9})", text)
    if not mix or not int(mix[1]) or int(mix[2]) > 99 * int(mix[1]):
        raise HarnessError(f"--mix is like 60:25, with at least 1% offloads, not {text!r}")
    return int(mix[2]) / (int(mix[1]) + int(mix[2]))


def _trace(args: argparse.Namespace) -> tuple[Trace, float]:
    if args.speed and args.rate:
        raise HarnessError("give --speed or --rate, not both: each sets the trace's pace")
    if args.workload:
        raise HarnessError("give --trace or --workload, not both")
    shape = _shape(args, "trace")
    trace = read_trace(Path(args.trace), shape.pop("time_unit", None))
    trace = msgspec.structs.replace(trace, **shape)
    if args.rate and trace.seconds:
        trace = msgspec.structs.replace(trace, speed=args.rate * trace.seconds / trace.blocks)
    whole_s = trace.seconds + 0.1
    seconds = min(whole_s, args.warmup + args.seconds) if args.seconds else whole_s
    if trace.copies == 1:  # what is never played need not be kept, nor have slots
        played = [request for request in trace.recorded if request.at_s / trace.speed < seconds]
        trace = msgspec.structs.replace(trace, recorded=played)
    return trace, seconds


def _spread(args: argparse.Namespace) -> Spread | None:
    needed = (args.rank_machines, args.machine, args.start_at)
    if not any((*needed, args.store_machines, args.etcd_machines)):
        return None
    if not all(needed):
        raise HarnessError("a run on many machines needs --rank-machines, --machine and --start-at")
    ranks, nodes = _hosts(args.rank_machines), _hosts(args.store_machines or args.rank_machines)
    etcd = list(dict.fromkeys(nodes + ranks))[:ETCD_MEMBERS] if args.etcd else []
    etcd = _hosts(args.etcd_machines) if args.etcd_machines else etcd
    if len(set(etcd)) < len(etcd):
        raise HarnessError("--etcd-machines names a machine twice")
    if args.machine not in ranks + nodes + etcd:
        raise HarnessError(f"--machine {args.machine} is in no list of machines")
    if not 0 < args.start_at - time.time() < MAX_RUN_S:
        raise HarnessError(f"--start-at must lie shortly ahead of now, which is {time.time():.0f}")
    loopback = all(host == "localhost" or host.startswith("127.") for host in ranks + nodes)
    if not loopback and not os.environ.get("KVPACT_SECRET"):
        raise HarnessError("off loopback, set KVPACT_SECRET to the same value on every machine")
    if etcd:  # the run's own, which has no TLS
        os.environ.setdefault("KVPACT_TRUSTED_NETWORK", "1")
    return Spread(ranks, nodes, args.first_port, args.start_at, etcd)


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
    largest = plan.workload.least_slots
    actions = {fault.action for fault in plan.faults if fault.target != "disk"}
    block_bytes = plan.ranks * plan.slice_bytes
    if plan.naive_retries and plan.slots < largest:  # a chain is cut into parts that fit
        raise HarnessError(f"--slots must be at least {largest}, the longest operation")
    if not plan.store and plan.capacity_bytes < block_bytes:
        raise HarnessError(f"--capacity must hold at least one block, of {block_bytes} bytes")
    if plan.valkey and (plan.store or plan.spread or plan.etcd_members):
        raise HarnessError("--valkey starts a store on one machine; name any other with --store")
    if plan.seconds > MAX_RUN_S:
        raise HarnessError(
            f"a run lasts up to {MAX_RUN_S} s; use --seconds, --speed or --time-unit"
        )
    if plan.warmup_s >= plan.seconds:
        raise HarnessError(f"--warmup is longer than the trace, which lasts {plan.seconds:.1f} s")
    if plan.spread and actions & {*RELAYED_ACTIONS, "isolate"}:
        raise HarnessError(
            "partition, slow and isolate work on one machine; across machines, do them in the "
            "network and name them to `kvpact check --faults`"
        )
    for fault in plan.faults:
        of_left = fault.action == "retire" and fault.options.get("generation") != "current"
        if of_left and not _all_have_left(plan, fault):
            raise HarnessError(f"before {fault}, every replica must switch as often as that one")
    if "degrade" in actions and not (plan.node_link and plan.makes_links):
        raise HarnessError("degrade acts on the links that --node-mbit makes, on one machine")
    if plan.replica_link and actions & {*RELAYED_ACTIONS}:
        raise HarnessError("partition and slow do not work with --replica-mbit")
    if plan.etcd_members and (plan.store or plan.valkey):
        raise HarnessError("--etcd starts kvpact nodes; name a store that is running with --store")
    if not (plan.etcd_members or plan.store) and any(fault.needs_etcd for fault in plan.faults):
        raise HarnessError("join, drain, readdress, isolate and faults of etcd need --etcd")
    _validate_volumes(plan)
    if len(plan.late_nodes()) == plan.store_nodes:
        raise HarnessError("at least one node must be there from the start, and not join")
    if plan.store and any(fault.touches_store for fault in plan.faults):
        raise HarnessError(
            "faults act only on the run's own processes, which the nodes of --store are not; "
            "do them yourself and name them to `kvpact check --faults`"
        )


def _validate_volumes(plan: Plan) -> None:
    backed_up = set()
    for fault in plan.faults:
        if fault.action in ("backup", "restore", "readdress") and not plan.has_data_dirs:
            raise HarnessError(f"{fault} needs --data-dir")
        if fault.action == "readdress" and plan.spread:
            raise HarnessError("readdress works on one machine")
        if fault.target == "disk" and not plan.disk_capacity_bytes:
            raise HarnessError(f"{fault} needs --disk-capacity")
        if fault.action == "reboot" and plan.valkey:
            raise HarnessError(
                "reboot is for kvpact nodes; Valkey saves nothing here, so use restart"
            )
        if fault.action == "backup":
            backed_up.add(fault.index)
        if fault.action == "restore" and fault.index not in backed_up:
            raise HarnessError(f"{fault} needs an earlier `backup {fault.subject}`")


def _all_have_left(plan: Plan, retire: Fault) -> bool:
    """A replica that still used the retired generation would stop caching."""
    switches = [
        sum(at_s < retire.at_s for at_s in plan.switch_times(replica))
        for replica in range(plan.replicas)
    ]
    return 0 < switches[retire.index] <= min(switches)
