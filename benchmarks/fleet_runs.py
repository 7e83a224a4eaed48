"""One machine's part in a named run of a fleet: `kvpact bench`, and then `kvpact shrink`.

    python -m benchmarks.fleet_runs target chats lost-rack --keep big/ --out small/ \\
        --etcd-machines 'etcd[0-2]' --store-machines 'store[0-191]' --rank-machines 'gpu[0-59]' \\
        --machine "$(hostname)" --start-at "$START"

All other options go to `kvpact bench`, and override the run's own. `--out` gets one small file, to
collect for benchmarks/fleet.py. The whole history and the logs stay in `--keep`. Exits with 0 if
that file was written, whatever it holds. With `--show` it only prints the options.

Cap the nodes' links from outside, at the `--node-mbit` that `--show` gives. For `lossy-rack`, also
make the fault LOSSY from outside.
"""

import argparse
import shlex
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from kvpact.cli import bench
from kvpact.harness.options import plan_from
from kvpact.harness.plan import Plan

SLICE_BYTES, NODE_BYTES, RECOMPUTE_BYTES_PER_S = 2 << 20, 600 << 30, 6e9  # at full size
DISK_TIMES = 20  # a node's memory
LOSSY = "30 degrade rack:1 loss=0.5 for=20"


class Size(NamedTuple):
    replicas: int
    ranks: int
    nodes: int
    racks: int
    scale: int  # bytes and links are divided by this, so that a transfer takes its real time
    capped: bool = True


class Load(NamedTuple):
    blocks_per_s: int  # of a replica
    stored_share: float  # of those, over a run. Agents store a tenth, but begin by storing all
    link_gbit: int


SIZES = {
    "brief": Size(240, 8, 48, 3, 256),
    "target": Size(960, 8, 192, 12, 1024),
    "quarter": Size(240, 8, 48, 12, 1024),
    "thousand": Size(960, 2, 1000, 25, 2048, capped=False),
    "small": Size(12, 8, 12, 6, 1024),
}
LOADS = {"chats": Load(365, 0.7, 200), "agents": Load(521, 0.22, 400)}
EVENTS = ("bare", "calm", "from-disk", "flood", "lost-rack", "lossy-rack", "power-cut", "switch")


def bench_options(size_name: str, load_name: str, event: str) -> list[str]:
    """`bare` has no racks, disks, tenants or second copies, like the runs of release 0.3."""
    size, load = SIZES[size_name], LOADS[load_name]
    block_bytes, rate = 8 * SLICE_BYTES // size.scale, size.replicas * load.blocks_per_s
    a_second = round(rate * load.stored_share / size.nodes * block_bytes)  # that a node stores
    memory = NODE_BYTES // size.scale
    options = {
        **{"replicas": size.replicas, "ranks": size.ranks, "store-nodes": size.nodes, "rate": rate},
        **{"slice-bytes": block_bytes // size.ranks, "capacity": memory, "slots": 4096},
        **{"recompute-rate": round(RECOMPUTE_BYTES_PER_S / size.scale)},
        **{"warmup": 15, "seconds": 50},
    }
    if load_name == "chats":
        options |= {"request-blocks": 300, "think": 15 if event == "from-disk" else 3}
    else:  # A session's turns keep their order only if there are more sessions than replicas.
        options |= {"workload": "agents", "turns": 9, "sessions": 4 * size.replicas + 1}
    if event != "bare":
        options |= {"racks": size.racks, "tenants": 5000, "block-copies": 2, "copies-share": 0.05}
        options["disk-capacity"] = min(DISK_TIMES * memory, 150 * a_second)  # more stays unused
    options |= {
        "from-disk": {"capacity": memory // 8},
        "flood": {"flood": 1},
        # Second copies are judged only until a node evicts.
        "lost-rack": {"faults": "30 kill rack:1", "capacity": max(memory, 90 * a_second)},
        "power-cut": {"faults": f"30 reboot rack:0-{size.racks // 3 - 1} for=5"},
        "switch": {
            **{"capacity": 20 * a_second, "disk-capacity": 40 * a_second, "seconds": 80},
            "faults": "55 switch replica:* over=10; 75 retire replica:0",
        },
    }.get(event, {})
    words = [word for name, value in options.items() for word in (f"--{name}", str(value))]
    capped = ["--node-mbit", f"{load.link_gbit * 1024 / size.scale:g}", "--capped-outside"]
    return words + capped * size.capped


def plan_of(options: list[str], machines: dict[str, int]) -> Plan:
    """With so many made-up machines of each role."""
    bench.add_parser((parser := argparse.ArgumentParser()).add_subparsers())
    hosts = [
        f"--{role}-machines=127.0.{nth}.[1-{count}]"
        for nth, (role, count) in enumerate(machines.items())
    ]
    start = ["--machine=127.0.0.1", f"--start-at={time.time() + 60}"]
    return plan_from(parser.parse_args(["bench", *options, *hosts, *start]))


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    for name, choices in ("size", SIZES), ("load", LOADS), ("event", EVENTS):
        parser.add_argument(name, choices=choices)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    add_run_arguments(parser)
    parser.add_argument("--keep", type=Path, default=Path("kept"), metavar="DIR")
    parser.add_argument("--out", type=Path, default=Path("collected"), metavar="DIR")
    parser.add_argument("--start-at", default="", metavar="UNIX_TIME")
    parser.add_argument("--show", action="store_true")
    args, more = parser.parse_known_args()
    options = [*bench_options(args.size, args.load, args.event), *more]
    if args.show:
        print(shlex.join(options))
        return 0
    if args.keep.resolve() == args.out.resolve():
        parser.error("--keep and --out must differ")
    name = f"{args.size}-{args.load}-{args.event}-{args.start_at}"
    for folder in args.keep, args.out:
        folder.mkdir(parents=True, exist_ok=True)
    whole, log, said = (args.keep / f"{name}.{end}" for end in ("kvh", "log", "txt"))
    kvpact = [sys.executable, "-m", "kvpact"]
    options += ["--start-at", args.start_at, "--history", whole, "--log", log]
    with said.open("w") as file:
        subprocess.run([*kvpact, "bench", *options], stdout=file, stderr=file)
    if not whole.exists():
        print(f"no history: {said.read_text()[-1000:]}")
        return 1
    return subprocess.run([*kvpact, "shrink", whole, "-o", args.out / whole.name]).returncode


if __name__ == "__main__":
    sys.exit(main())
