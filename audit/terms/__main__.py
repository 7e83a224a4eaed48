"""Run one set-up with tenants, retention, expiry, racks and copies, and check its record."""

import argparse
import asyncio
import random
from dataclasses import replace
from pathlib import Path

from msgspec import json

from audit.running import isolate, show
from audit.terms.faults import Faults
from audit.terms.rig import Rig, Setup
from audit.terms.rules import check
from audit.terms.traffic import Traffic

ANYWHERE = "kill,pause,cut,kill_rank,kill_executor"
ON_NODES = f"{ANYWHERE},stop,lose,reboot,restore,slow,lossy,cut_from_nodes,cut_from_ranks"
OF_ETCD = "kill_etcd,empty_etcd,cut_with_etcd,pause_leader,kill_leader,lose_quorum,restore_etcd"
IN_ETCD = f"{ON_NODES},drain,drain,readdress,{OF_ETCD}"
STEPS = {"valkey": ANYWHERE, "list": ON_NODES, "etcd": IN_ETCD}
SEALED = {"KVPACT_COMPRESSION": "on", "KVPACT_ENCRYPTION_KEYS": "audit:" + bytes(range(32)).hex()}
FULL = Setup(capacity=32 << 20, evicts=True, flood_per_s=10)
SIZES = {
    "roomy": Setup(),
    "capped": Setup(slice_bytes=8192, capacity=768 << 20, node_mbit=100, requests_per_s=6),
    "full": FULL,
    "disks": replace(FULL, capacity=16 << 20, disk=96 << 20),
    "sick-disks": replace(FULL, capacity=16 << 20, disk=96 << 20, staged=True),
    "roomy-disks": Setup(capacity=16 << 20, disk=512 << 20, staged=True),
}


async def run(setup, seed, seconds, folder):
    rig = Rig(setup, folder)
    traffic = Traffic(rig, random.Random(f"traffic {seed}"))
    await rig.start()
    rig.spawn(traffic.run())
    try:
        await Faults(rig, traffic, random.Random(f"faults {seed}")).run(seconds)
    except TimeoutError:
        rig.record("raised", error="a start, a drain or a repair did not end")
    traffic.is_running = False
    await asyncio.sleep(5)
    await rig.close()
    return rig.events


def main():
    parser = argparse.ArgumentParser(prog="python -m audit.terms", description=__doc__)
    parser.add_argument("store", choices=STEPS)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--racks", type=int, default=3, help="0: the nodes name none")
    parser.add_argument("--steps", help="methods of `Faults`, with commas between them")
    parser.add_argument("--overlaps", action="store_true", help="two faults at a time, and no rest")
    parser.add_argument("--sealed", action="store_true", help="compress and encrypt the slices")
    parser.add_argument("--previous", default="", help="upgrade from the release of this Python")
    parser.add_argument("--skew-s", type=float, default=0, help="between the nodes' clocks")
    parser.add_argument("--out", type=Path, default=Path("build/audit"))
    parser.add_argument("--recheck", action="store_true", help="only check the earlier record")
    options = parser.parse_args()
    folder = options.out / f"{options.store}-{options.size}-{options.seed}"
    path = folder / "record.jsonl"
    if not options.recheck:
        isolate("audit.terms", **SEALED if options.sealed else {"KVPACT_COMPRESSION": "off"})
        folder.mkdir(parents=True, exist_ok=True)
        chosen = {
            name: vars(options)[name]
            for name in ("store", "nodes", "overlaps", "previous", "sealed", "skew_s")
        }
        chosen["racks"] = 0 if options.previous or options.store == "valkey" else options.racks
        setup = replace(SIZES[options.size], steps=options.steps or STEPS[options.store], **chosen)
        events = asyncio.run(run(setup, options.seed, options.seconds, folder))
        path.write_bytes(json.Encoder().encode_lines(events))
    return show(*check(json.Decoder().decode_lines(path.read_bytes())), folder)


if __name__ == "__main__":
    raise SystemExit(main())
