"""One command for each figure that kvpact has a target for. Each row prints one line of JSON.

    taskset -c 0-15 python -m benchmarks.targets ROW...

Every single run goes to stderr, worse ones included. Adapters have scripts of their own.
"""

import argparse
import json
import sys
from functools import partial

from ..compare.config import positive
from . import disks, idle, loads, peers, racks

ROWS = {
    **{size: partial(peers.best_rates, size) for size in peers.SHAPES},
    "idle": idle.short_request,
    "tiny": loads.tiny_requests,
    "node-loop": loads.node_loop,
    "small-rig": loads.small_rig,
    "replica-links": loads.replica_links,
    "full-links": loads.full_links,
    **{name: partial(disks.trace, options) for name, options in disks.TRACE_ROWS.items()},
    "workloads": disks.workloads,
    "disk-reads": disks.reads,
    "power-cut": disks.power_cut,
    "lost-rack": racks.lost_rack,
    "viral": racks.viral_questions,
    "viral-model": racks.viral_bytes,
}


def main() -> None:
    about = {
        name: getattr(row, "func", row).__doc__.partition(".")[0] for name, row in ROWS.items()
    }
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="rows:\n" + "\n".join(f"  {name:15}{text}" for name, text in about.items()),
        formatter_class=argparse.RawTextHelpFormatter,
    )
    add = parser.add_argument
    add("rows", nargs="+", choices=ROWS, metavar="ROW")
    add("--python", default=sys.executable, help="of another kvpact, for rows that run its bench")
    add("--seconds", type=positive(float), help="of each run; default: the row's own")
    add("--rates", type=positive(float), nargs="+", help="for tiny, node-loop and full-links")
    add("--repeats", type=positive(int), default=3, help="of each system's best shape")
    add("--only", nargs="+", choices=peers.SYSTEMS, default=peers.SYSTEMS, help="of the systems")
    add("--trace", help="Mooncake's conversation trace")
    add("--disk-dir", help="where the disks lie; default: the temporary folder")
    add("--options", default="", help="for every run: --options='--contents bfloat16'")
    args = parser.parse_args()
    if not args.trace and disks.TRACE_ROWS.keys() & args.rows:
        parser.error("the trace rows need --trace")
    if args.python != sys.executable and {*peers.SHAPES, "idle", "disk-reads"} & {*args.rows}:
        parser.error("this row measures the kvpact that it is run with, and takes no --python")
    for row in args.rows:
        print(json.dumps({"row": row} | ROWS[row](args)), flush=True)


if __name__ == "__main__":
    main()
