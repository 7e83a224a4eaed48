"""Run one set-up and check its record. See audit/README.md."""

import argparse
import asyncio
import gc
import random
import sys
from dataclasses import replace
from pathlib import Path

from msgspec import json

from audit.check import check
from audit.disks import Disks, DisksRig
from audit.faults import Faults
from audit.moves import Moves, MovingRig
from audit.outages import Outages
from audit.rig import Rig, Setup
from audit.running import isolate, show
from audit.traffic import Traffic
from audit.volumes import Volumes, VolumesRig

SETUPS = {
    "list": Setup(),
    "etcd": Setup(store="etcd", nodes=5),
    "valkey": Setup(store="valkey", nodes=3),
    "full": Setup(nodes=4, capacity=32 << 20, evicts=True),
    "coded": Setup(nodes=4, slice_bytes=8192, shrinks=1.3, capacity=96 << 20, evicts=True),
    "large": Setup(nodes=4, slice_bytes=70_001, slots=3000, capacity=3 << 30, requests_per_s=6),
    "capped": Setup(slice_bytes=8192, node_mbit=100, requests_per_s=16),
    "overload": Setup(nodes=4, slice_bytes=8192, node_mbit=80, requests_per_s=8, surge=10),
    "moves": Setup(nodes=3, replicas=2),
    "outages": Setup(store="etcd", nodes=5),
    "volumes": Setup(store="etcd", nodes=5, capacity=256 << 20),
    "disks": Setup(nodes=4, capacity=256 << 20, disk=1 << 30, evicts=True, requests_per_s=12),
    "paging": Setup(nodes=4, capacity=16 << 20, disk=64 << 20, evicts=True),
}
STORIES = {"moves": (MovingRig, Moves), "outages": (Rig, Outages), "volumes": (VolumesRig, Volumes)}
STORIES |= dict.fromkeys(("disks", "paging"), (DisksRig, Disks))


async def run(name, setup, seed, seconds, folder):
    make_rig, make_faults = STORIES.get(name, (Rig, Faults))
    rig = make_rig(setup, folder)
    traffic = Traffic(rig, random.Random(f"traffic {seed}"))
    faults = make_faults(rig, traffic, random.Random(f"faults {seed}"))
    await rig.start()
    # The last faults end in time for the traffic to show the recovery.
    await asyncio.gather(traffic.run(seconds), faults.run(seconds - 12))
    await asyncio.sleep(5)
    await rig.close()
    return rig.events


def main():
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    parser.add_argument("setup", choices=SETUPS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--fault-gap", type=float, default=5, help="mean seconds; 0: no faults")
    parser.add_argument("--ranks", type=int, help="of a replica; by default the seed chooses")
    parser.add_argument("--machines", type=int, help="of a replica; likewise")
    parser.add_argument("--out", type=Path, default=Path("build/audit"))
    parser.add_argument("--recheck", action="store_true", help="only check the earlier record")
    options = parser.parse_args()
    folder = options.out / f"{options.setup}-{options.seed}"
    path = folder / "record.jsonl"
    gc.disable()  # a collection would be a stall of the audit's own making
    if options.recheck:
        events = json.Decoder().decode_lines(path.read_bytes())
    else:
        isolate("audit", **{"KVPACT_COMPRESSION": "on"} if options.setup == "coded" else {})
        folder.mkdir(parents=True, exist_ok=True)
        shape = random.Random(options.seed)
        setup = replace(
            SETUPS[options.setup],
            ranks=(ranks := options.ranks or shape.choice([3, 4, 4, 5, 8])),
            shared_shards=shape.random() < 0.3,
            machines=min(ranks, options.machines or shape.choice([1, 1, 2, 3, ranks])),
            fault_gap_s=options.fault_gap,
        )
        events = asyncio.run(run(options.setup, setup, options.seed, options.seconds, folder))
        path.write_bytes(json.Encoder().encode_lines(events))
    return show(*check(events), folder)


if __name__ == "__main__":
    sys.exit(main())
