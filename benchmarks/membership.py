"""Each change of membership under load, with its history checked.

python -m benchmarks.membership [SCENARIO ...]
"""

import argparse
import os
import re
import sys
import tempfile
from pathlib import Path

from kvpact.harness.drills.common import MAIN_JOB, Setting
from kvpact.harness.history import tables
from kvpact.harness.options import ETCD_MEMBERS
from kvpact.harness.workloads import Chat
from kvpact.harness.workloads.requests import PEAK_BLOCKS_PER_S

SLICE_BYTES = 1024
WINDOW_S = 10
AT_S = 15
FLAPS = ";".join(f"{AT_S + 4 * n} {('pause', 'kill')[n % 2]} node:0 for=3" for n in range(6))
# The faults; from when the store should be at rest again; when the run ends.
SCENARIOS = {
    "calm": ("15 pause etcd:0 for=0", 15, 30),
    "join": ("15 join node:1", 26, 38),
    "drain": ("15 drain node:0", 23, 38),
    "replace": ("15 join node:1; 15 drain node:0", 28, 38),
    "dead": ("15 kill node:0", 25, 35),
    "three-dead": ("15 kill node:0-2", 25, 35),
    "back": ("15 pause node:0 for=15", 43, 53),
    "cut-off": ("15 isolate node:0 for=15; 15 isolate replica:0 for=15", 43, 50),
    "restart": ("15 stop node:0 for=20", 40, 50),
    "readdress": ("15 readdress node:* over=16", 35, 45),
    "pause": ("15 pause node:0 for=3", 25, 35),
    "flapping": (FLAPS, 45, 52),
    "flapping-pauses": (";".join(f"{15 + 3.5 * n} pause node:0 for=3" for n in range(7)), 45, 52),
    "flapping-restarts": (";".join(f"{15 + 4 * n} kill node:0 for=1" for n in range(6)), 45, 52),
    "etcd-each-killed": (";".join(f"{15 + 12 * n} kill etcd:{n} for=9" for n in range(3)), 15, 52),
    "etcd-each-paused": (";".join(f"{15 + 12 * n} pause etcd:{n} for=9" for n in range(3)), 15, 52),
    "etcd-all-killed": ("15 kill etcd:0-2 for=60", 75, 92),
    "etcd-all-paused": ("15 pause etcd:0-2 for=60", 75, 92),
}
# Conversations pause long enough for blocks from before a fault to be wanted after it.
WORKLOAD = Chat(seed=1, blocks_per_s=PEAK_BLOCKS_PER_S, think_s=10)


def measure(name, nodes, replicas, ranks):
    faults, rest_s, seconds = SCENARIOS[name]
    with tempfile.TemporaryDirectory() as folder:
        log, maps_seen = Path(folder, "log"), []

        def count_maps(_):
            maps_seen.append(len(re.findall(r"map \d+: ", log.read_text())))

        setting = Setting(replicas, ranks, nodes, SLICE_BYTES, False, 0, 0, None, log, count_maps)
        all_bytes = PEAK_BLOCKS_PER_S * replicas * seconds * setting.block_bytes
        result = setting.play(
            WORKLOAD,
            seconds,
            faults,
            etcd_members=ETCD_MEMBERS,
            capacity_bytes=round(4 * all_bytes / nodes),  # so that nothing is evicted
            store_options=["--data-dir", f"{folder}/node-{{node}}"],
            node_sample_s=1,
            **MAIN_JOB,
        )
    maps = maps_seen[-1] - maps_seen[1]  # the second line of progress comes once the load runs
    outcomes, calm = result.outcomes, result.prefix_hits_kept(0, AT_S)
    failed = outcomes.blocks["verdict"] == tables.FAILED
    offered = (outcomes.of_blocks("kind") == tables.OFFLOAD).sum()
    last_s = outcomes.of_blocks("due_us")[failed].max(initial=AT_S * 1e6) / 1e6 - AT_S
    windows = [(at_s, at_s + WINDOW_S) for at_s in range(AT_S, seconds - WINDOW_S + 1)]
    worst = min(result.prefix_hits_kept(*window) for window in windows)
    print(
        f"{name}: {maps} map changes; {failed.sum()} of {offered} offloads failed, the last "
        f"{last_s:.1f} s after the first fault; prefix hits against an ideal cache: {calm:.1%} "
        f"before, {worst:.1%} in the worst {WINDOW_S} s, "
        f"{result.prefix_hits_kept(rest_s, seconds):.1%} at rest again; "
        f"violations: {result.violations().measured}; load average {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    if name.startswith("flapping"):  # a process that starts slowly is away for longer than planned
        held = ", ".join(f"{f.at_s:.1f}-{f.until_s:.1f}" for f in result.history.faults)
        print(f"  the node was away at {held} s")
    return result.findings.violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=2, help="each at the peak rate")
    parser.add_argument("--ranks", type=int, default=8)
    args = parser.parse_args()
    if unknown := set(args.scenarios) - SCENARIOS.keys():
        parser.error(f"no such scenario: {', '.join(unknown)}")
    shape = (args.nodes, args.replicas, args.ranks)
    sys.exit(sum(measure(name, *shape) for name in args.scenarios or SCENARIOS) > 0)
