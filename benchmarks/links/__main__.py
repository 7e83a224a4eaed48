"""Chat traffic on capped links and on starved cores. The last line is JSON.

    python -m benchmarks.links MEASURE [--python OTHER_VERSION/bin/python]

    kvpact     the small rig of docs/bench.md: six nodes whose inbound links are 80% used
    valkey     the same requests on Valkey; needs benchmarks/compare/setup.sh
    mooncake   and on Mooncake Store
    links      0.8, 3 and 10 times what those links carry
    cores      the same for --cores, on loopback

kvpact is run through its command line alone, so --python may name any installed version.
"""

import argparse
import json
import os
import sys

from kvpact.harness.cluster.network import enter_private_network
from kvpact.sizes import parse_size

from ..compare.isolation import ENVIRONMENT
from . import overload, peers, rig

MEASURES = {
    "kvpact": rig.measure,
    "valkey": peers.measure,
    "mooncake": peers.measure,
    "links": overload.on_links,
    "cores": overload.on_cores,
}
ON_CORES = {"replicas": 8, "slice_bytes": 64 << 10, "request_blocks": 24, "think": 1, "slots": 512}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("measure", choices=MEASURES)
    add("--python", default=sys.executable, help="of the kvpact to measure")
    add("--nodes", type=int, default=6)
    add("--capacity", type=parse_size, default=2 << 30, help="of a node")
    add("--node-mbit", type=float, default=1200)
    add("--buffer-ms", type=float, default=20)
    add("--replicas", type=int, default=12)
    add("--ranks", type=int, default=8)
    add("--slice-bytes", type=parse_size, default=32 << 10)
    add("--slots", type=int, default=4096)
    add("--request-blocks", type=int, default=200)
    add("--think", type=float, default=3)
    add("--rate", type=float, default=3900, help="blocks a second in all")
    add("--warmup", type=int, default=8, help="seconds; under overload, of each step")
    add("--seconds", type=int, help="default 25, or 8 for each step")
    add("--cores", type=int, default=4, help="for all processes together")
    add("--carried", type=float, help="blocks a second that those carry; default: find out")
    add("--congestion", help="for the peers: TCP's congestion control; default the machine's")
    add("--threads", type=int, default=1, help="Valkey's io-threads")
    if parser.parse_args().measure == "cores":
        parser.set_defaults(**ON_CORES)
    args = parser.parse_args()
    args.seconds = args.seconds or (8 if args.measure in ("links", "cores") else 25)
    return args


if __name__ == "__main__":
    args = arguments()
    if args.measure in peers.SYSTEMS:
        os.environ.update(ENVIRONMENT)
    if args.measure != "cores":
        enter_private_network()
    print(json.dumps({"measure": args.measure} | MEASURES[args.measure](args)))
