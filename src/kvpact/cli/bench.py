"""`kvpact bench`: the load generator."""

import argparse

from kvpact.cli.arguments import Subparsers, count, named, number, output, say, size, slice_size
from kvpact.cli.check import add_recompute_rate, print_results

WORKLOADS = {
    "chat": "multi-turn chat, the default",
    "prompt": "longer chats, a quarter of them with one 200-block prompt",
    "agents": "1,000-block prefixes and many short turns",
    "race": "all replicas bring the same new prompt at once",
}


def add_parser(subparsers: Subparsers) -> None:
    about = "run replicas and a store under load and faults, and check the history"
    parser = subparsers.add_parser("bench", help=about, description=about)
    parser.set_defaults(run=run)
    _add_cluster(parser.add_argument_group("cluster"))
    _add_links(parser.add_argument_group("capped links, each way (see docs/bench.md)"))
    _add_load(parser.add_argument_group("load"))
    _add_chat(parser.add_argument_group("the chat and prompt workloads"))
    _add_trace(parser.add_argument_group("a trace"))
    _add_machines(parser.add_argument_group("many machines (the same command on each)"))
    add = parser.add_argument_group("faults and output").add_argument
    add("--faults", help="'random', 'random:SEED', a file, or lines such as '5 pause node:2 for=3'")
    add("--history", type=output, metavar="FILE", help="save the history, for check and timeline")
    add("--log", type=output, metavar="FILE", help="append the logs of all processes here")
    add_recompute_rate(parser)
    add("--json", action="store_true", help="print the figures as one JSON object")


def _add_cluster(group: argparse._ArgumentGroup) -> None:
    add = group.add_argument
    add("--replicas", type=count(1, 4096), default=1, metavar="N", help="default 1")
    add("--ranks", type=count(1, 64), default=8, metavar="N", help="in a replica; default 8")
    add(
        "--replica-machines",
        type=count(1, 64),
        default=1,
        metavar="N",
        help="deal each replica's ranks to this many staged machines; default 1",
    )
    add("--store-nodes", type=count(1, 1024), default=4, metavar="N", help="default 4")
    add("--racks", type=count(1, 1024), metavar="N", help="deal the nodes to this many racks")
    add("--capacity", type=size, metavar="SIZE", help="of a node; default 1GiB")
    add("--slice-bytes", type=slice_size, default=2 << 20, metavar="SIZE", help="default 2MiB")
    add(
        "--store",
        type=named,
        help="use this running store, named as for Executor, and start no node",
    )
    add("--etcd", action="store_true", help="start an etcd of 3 members, for the nodes' map")
    add("--store-options", default="", metavar="TEXT", help="for each node; {node} is its number")
    add("--data-dir", type=named, metavar="DIR", help="where the nodes keep blocks across restarts")
    add("--disk-capacity", type=size, metavar="SIZE", help="give each node a disk of this size")
    add(
        "--disk-write-share",
        type=number(1e-4, 1),
        metavar="SHARE",
        help="of a node's new bytes, that its disk may write; default 1",
    )
    add("--disk-dir", type=named, metavar="DIR", help="for the disks; default: the temporary one")
    add("--valkey", type=named, metavar="PROGRAM", help="start this valkey-server as the nodes")
    add("--slots", type=count(1, 1 << 20), metavar="N", help="a rank's, for each direction")
    add("--max-queued-blocks", type=count(1, 1 << 20), metavar="N", help="as for Executor")
    add("--own-cores", action="store_true", help="give each rank's scheduler a core of its own")


def _add_links(group: argparse._ArgumentGroup) -> None:
    add, mbit = group.add_argument, number(1, 1e6)
    add("--node-mbit", type=mbit, metavar="RATE", help="Mbit/s of each node's link")
    add("--replica-mbit", type=mbit, metavar="RATE", help="of each replica's, to the store")
    add("--buffer-ms", type=number(0.1, 10_000), metavar="MS", help="of the switch; default 20")
    add("--loss", type=number(0, 0.5), metavar="SHARE", help="of packets, such as 0.01")
    add("--mtu", type=count(576, 65535), metavar="BYTES", help="default 9000")
    add = group.add_mutually_exclusive_group().add_argument
    add("--cap-device", type=named, metavar="NAME", help="on store machines, cap this real device")
    add("--capped-outside", action="store_true", help="the nodes' links already have that rate")


def _add_load(group: argparse._ArgumentGroup) -> None:
    add = group.add_argument
    add("--seconds", type=number(0.1, 50_000), help="default 10, or a trace to its end")
    add("--warmup", type=number(0, 10_000), default=0.0, help="seconds first, left out of figures")
    add("--rate", type=number(0.1, 1e8), help="blocks a second in all; default 354 a replica")
    add("--workload", choices=WORKLOADS, help="; ".join(map(": ".join, WORKLOADS.items())))
    add(
        "--contents",
        choices=("random", "bfloat16", "float16", "fp8"),
        default="random",
        help="slices compress as real ones of this type do; default random, which do not",
    )
    add("--prompt-blocks", type=count(1, 900), metavar="N", help="the length of a shared prompt")
    add("--prompt-cache", action="store_true", help="replicas hold the shared prompts themselves")
    add(
        "--plain-keys", "--if-absent", action="store_true", help="look up plain keys, with no match"
    )
    add(
        "--ids",
        choices=("all", "matches", "none"),
        help="calls with an op_id, not a label; default: matches, or all with plain keys",
    )
    add("--patience", type=number(0, 1e4), default=1.0, help="seconds that work waits for slots")
    add("--deadline", type=number(1e-3, 1e4), metavar="SECONDS", help="of each match and reload")
    add("--retain-s", type=number(1e-3, 1e7), metavar="SECONDS", help="of matches and offloads")
    add("--retain-share", type=number(0, 1), default=1.0, metavar="SHARE", help="of the requests")
    add("--block-copies", type=count(1, 2), default=1, metavar="N", help="an offload's `copies`")
    add("--copies-share", type=number(0, 1), default=1.0, metavar="SHARE", help="of the tenants")
    add("--tenants", type=count(2, 65536), metavar="N", help="deal chats or agents to this many")
    add("--flood", type=number(0.01, 100), metavar="TIMES", help="--rate, that one of them adds")
    add("--sessions", type=count(1, 1 << 20), metavar="N", help="of agents, at a time")
    add("--turns", type=count(1, 500), metavar="N", help="in an agent's session; default 40")
    add("--expire-s", type=number(1e-3, 1e7), metavar="SECONDS", help="of every offload")
    add("--naive-retries", action="store_true", help="offload failed plain keys again, for ever")
    add("--seed", type=count(0, 1 << 62), default=0, help="of the workload and of random faults")


def _add_chat(group: argparse._ArgumentGroup) -> None:
    add = group.add_argument
    add("--mix", metavar="OFFLOADS:RELOADS", help="in blocks; default 60:25")
    add("--request-blocks", type=count(1, 2048), metavar="N", help="mean; default 24")
    add("--think", type=number(0, 1e4), dest="think_s", help="mean seconds to a turn; default 0.5")
    add("--prompts", type=count(1, 65536), metavar="N", help="shared; default 16")
    add("--prompt-share", type=number(0, 1), help="of requests; default 0.25")
    add("--rewrite-share", type=number(0, 1), help="of requests; default 0.02")
    add("--steady", action="store_true", default=None, help="turns of one size, at even gaps")


def _add_trace(group: argparse._ArgumentGroup) -> None:
    add = group.add_argument
    add("--trace", type=named, metavar="PATH", help="in Mooncake's, Bailian's or WEKA's format")
    add("--speed", type=number(1e-3, 1e6), help="replay it this many times faster")
    add("--split", type=count(1, 512), metavar="N", help="make each block this many")
    add("--copies", type=count(1, 1024), metavar="N", help="overlay this many, shifted in time")
    add("--echo", type=number(0, 1), metavar="SHARE", help="of requests to repeat after 0.15 s")
    add("--time-unit", choices=("s", "ms", "us", "ns"), help="default: that of the format")


def _add_machines(group: argparse._ArgumentGroup) -> None:
    add = group.add_argument
    add("--rank-machines", metavar="HOSTS", help="such as a,b or gpu[0-99]; ranks are dealt out")
    add("--store-machines", metavar="HOSTS", help="for the nodes; default: the rank machines")
    add("--etcd-machines", metavar="HOSTS", help="run etcd on these; --etcd takes the first 3")
    add("--machine", metavar="HOST", help="which of those this one is")
    add("--start-at", type=number(0, 1e11), metavar="UNIX_TIME", help="when the load starts")
    add("--first-port", type=count(1026, 65000), default=7400, help="on each; default 7400")


def run(args: argparse.Namespace) -> int:
    from kvpact.harness.cluster.network import enter_private_network
    from kvpact.harness.history.file import save
    from kvpact.harness.options import plan_from
    from kvpact.harness.run import run

    if (args.node_mbit or args.replica_mbit) and not (args.store or args.machine):
        enter_private_network()  # first, since it starts the command again, and a pipe reads once
    plan = plan_from(args)
    if args.trace:
        say(f"the replay takes {plan.seconds:,.1f} s; see --speed, --seconds and --time-unit")
    recorded = run(plan, say, args.machine or "", args.log)
    if args.history:
        save(recorded, args.history)
    return print_results(recorded, args.json)
