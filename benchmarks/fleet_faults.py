"""Two faults that strike a whole store in etcd, with real nodes and a rank. Each prints a line of
JSON, and the command fails if a target is missed. It makes a network of its own.

python -m benchmarks.fleet_faults reboot|etcd-rack [--nodes 8]
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from itertools import count
from pathlib import Path

from kvpact import Executor, HostPool, Namespace
from kvpact.harness.cluster import LocalStore
from kvpact.harness.cluster.process import start_all

OUTSIDE, RACK = "10.78.0.1", "10.78.0.2"  # the rack has etcd, and a quarter of the nodes
NOBODY = "02:00:00:00:00:99"
BLOCKS, CUT_S, DOWN_S, WATCH_S, TARGET_S = 256, 25, 3, 12, 5
_numbers = count(1)


class Site:
    def __init__(self, store, folder, nodes):
        self._folder = folder
        holding = ["unshare", "--net", "sh", "-c", "echo; read end"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        (holder := store.enter_context(subprocess.Popen(holding, **pipes))).stdout.readline()
        self._in_rack = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        _ip([], "link set lo up", f"address add {RACK}/32 dev lo")  # while its ports are reserved
        etcd = store.add_etcd([f"{RACK}:{2379 + n}" for n in range(3)], folder)
        _ip(
            [],
            f"address del {RACK}/32 dev lo",
            f"link add up0 type veth peer up0 netns {holder.pid}",
        )
        for side, host in (([], OUTSIDE), (self._in_rack, RACK)):
            _ip(side, "link set lo up", f"address add {host}/24 dev up0", "link set up0 up")
        for member in etcd.members.values():
            member.command[:0] = self._in_rack
            member.start()
        self._admin, self._nodes, self._inside = etcd.admin(), [], nodes // 4
        for number in range(nodes):
            flags = "--join", etcd.url, "--data-dir", folder / "memory" / str(number)
            self._nodes.append(node := store.add_node("64MiB", *flags))
            node.move_to(f"{RACK if number < self._inside else OUTSIDE}:{7400 + number}")
            node.command[:0] = self._in_rack if number < self._inside else []
            node.launch()
        self._admin.wait_even(nodes, 60)
        names = {"namespace": Namespace(model="m", dtype="uint8"), "generation": "g"}
        rank = Executor(
            HostPool(BLOCKS, 64), store=etcd.url, ranks=[store.address()], rank=0, **names
        )
        self._rank = store.enter_context(rank)
        rank.wait_ready(30)

    def reboot(self):
        """All nodes lose their memory, and so their ids. The time runs from when all listen."""
        assert all(self._offload().ok)
        for node in self._nodes:
            node.kill()
        shutil.rmtree(self._folder / "memory")
        self._last_failure_s(DOWN_S)
        launched_s = time.monotonic()
        start_all(self._nodes)
        began_s = time.monotonic()
        took_s = self._last_failure_s(WATCH_S) - began_s
        times_s = {"processes_start_s": began_s - launched_s, "offloads_fail_s": took_s}
        return {name: round(s, 1) for name, s in times_s.items()} | {"met": took_s < TARGET_S}

    def etcd_rack(self):
        """The rack's link drops all packets for a while."""
        keys, before = self._offload().exact_keys, self._admin.snapshot().map
        outside = sum(node.stats().blocks for node in self._nodes[self._inside :])
        sides = ([], RACK), (self._in_rack, OUTSIDE)
        for side, other in sides:
            _ip(side, f"neighbour replace {other} lladdr {NOBODY} dev up0")
        time.sleep(CUT_S)
        hits = sum(self._rank.reload(next(_numbers), keys, range(BLOCKS)).result().ok)
        for side, other in sides:
            _ip(side, f"neighbour del {other} dev up0")
        self._last_failure_s(WATCH_S)
        maps = self._admin.snapshot().map.version - before.version
        met = not maps and hits >= outside
        return {"new_maps": maps, "hits": hits, "blocks_outside": outside, "met": met}

    def _offload(self):
        keys = [os.urandom(16) for _ in range(BLOCKS)]
        return self._rank.offload(next(_numbers), keys, range(BLOCKS), if_absent=True).result()

    def _last_failure_s(self, seconds):
        failed_s = began_s = time.monotonic()
        while time.monotonic() < began_s + seconds:
            failed_s = failed_s if all(self._offload().ok) else time.monotonic()
            time.sleep(0.05)
        return failed_s


def _ip(side, *commands):
    subprocess.run([*side, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["reboot", "etcd-rack"])
    parser.add_argument("--nodes", type=int, default=8, choices=range(4, 201), metavar="4-200")
    parser.add_argument("--has-own-network", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.has_own_network:
        os.execvp("unshare", ["unshare", "-rn", *sys.orig_argv, "--has-own-network"])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        os.environ.update(KVPACT_SECRET=os.urandom(16).hex(), XDG_CACHE_HOME=folder)
        os.environ["KVPACT_TRUSTED_NETWORK"] = "1"
        with LocalStore() as store:
            result = getattr(Site(store, Path(folder), args.nodes), args.fault.replace("-", "_"))()
    print(json.dumps({"fault": args.fault, "nodes": args.nodes} | result))
    return not result["met"]


if __name__ == "__main__":
    sys.exit(main())
