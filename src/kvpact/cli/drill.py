"""`kvpact drill`: one of the failures that appear at scale, measured against its targets."""

import argparse
import pkgutil
from typing import NamedTuple

from kvpact.cli.arguments import Subparsers, count, output, say, size, slice_size
from kvpact.harness.errors import HarnessError


class Drill(NamedTuple):
    function: str
    about: str
    replicas: int
    ranks: int
    store_nodes: int
    block_bytes: int  # which the ranks share, however many they are


KIB, MIB = 1 << 10, 1 << 20
DRILLS = {
    "node-pause": Drill("pause:node_pause", "one node pauses for 3 s", 2, 8, 8, 512 * KIB),
    "store-pause": Drill("pause:store_pause", "every node pauses for 60 s", 2, 8, 8, 512 * KIB),
    "rank-crash": Drill("crash:rank_crash", "each rank dies before its slice", 2, 8, 2, 16 * MIB),
    "flapping": Drill("flapping:flapping", "a weak node flaps seven times", 24, 2, 4, 8 * KIB),
    "naive-flapping": Drill("flapping:naive", "the same, with naive retries", 24, 2, 4, 8 * KIB),
    "full-link": Drill("overload:full_link", "up to 10 times a link's rate", 4, 8, 4, 512 * KIB),
    "starved-cores": Drill("overload:starved_cores", "the same for a few cores", 4, 8, 4, MIB),
    "slow-node": Drill("ailing:slow_node", "one node is slow, or stutters", 2, 8, 8, 128 * KIB),
    "lossy-rack": Drill("ailing:lossy_rack", "a rack drops packets", 2, 4, 12, 64 * KIB),
    "two-copies": Drill("copies:two_copies", "two racks die in turn", 2, 4, 48, 8 * KIB),
    "rolling-restart": Drill("restart:rolling_restart", "each node in turn", 2, 8, 8, 32 * KIB),
}


def add_parser(subparsers: Subparsers) -> None:
    about = "stage a failure on real processes, and print what was measured beside its target"
    parser = subparsers.add_parser("drill", help=about, description=about)
    parser.set_defaults(run=run)
    add = parser.add_argument
    add("name", choices=DRILLS, help="; ".join(f"{n}: {d.about}" for n, d in DRILLS.items()))
    add("--replicas", type=count(1, 4096), metavar="N")
    add("--ranks", type=count(1, 64), metavar="N")
    add("--replica-machines", type=count(1, 64), default=1, metavar="N", help="as for bench")
    add("--store-nodes", type=count(2, 1024), metavar="N")
    add("--slice-bytes", type=slice_size, metavar="SIZE")
    add("--link-rate", type=size, default=250 * 10**6, metavar="SIZE", help="a second; 250MB")
    add("--cores", type=count(1, 1024), default=2, metavar="N", help="to starve on; default 2")
    add("--own-cores", action="store_true", help="give each rank's scheduler a core of its own")
    add("--history", type=output, metavar="FILE", help="save the history, for check and timeline")
    add("--log", type=output, metavar="FILE", help="append the logs of all processes here")


def run(args: argparse.Namespace) -> int:
    from kvpact.harness.drills.common import Setting

    drill = DRILLS[args.name]
    ranks = args.ranks or drill.ranks
    if args.link_rate < MIB:
        raise HarnessError("--link-rate is at least 1MiB; give a unit, as in 250MB")
    setting = Setting(
        replicas=args.replicas or drill.replicas,
        ranks=ranks,
        store_nodes=args.store_nodes or drill.store_nodes,
        slice_bytes=args.slice_bytes or drill.block_bytes // ranks,
        link_bytes_per_s=args.link_rate,
        cores=args.cores,
        own_cores=args.own_cores,
        history_path=args.history,
        log_path=args.log,
        say=say,
        replica_machines=args.replica_machines,
    )
    if args.name == "rank-crash" and setting.ranks < 3:
        raise HarnessError("rank-crash needs 3 ranks or more, so that a majority survives")
    measures = pkgutil.resolve_name(f"kvpact.harness.drills.{drill.function}")(setting)
    rows = [("", "measured", "target", "")]
    rows += [(m.name, m.measured, m.target, "met" if m.met else "MISSED") for m in measures]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print("   ".join(map(str.ljust, row, widths)).rstrip())
    return 0 if all(measure.met for measure in measures) else 1
