"""A real rank among 1,000 nodes: whether its dials overlap, and what it does with few descriptors.

python -m benchmarks.many_nodes

One node process stands behind all the addresses, through a relay that delays each dial.
"""

import os
import resource
import sys
import time
from collections import Counter
from statistics import median

from benchmarks.unused_nodes import start_relay
from kvpact import Executor, HostPool, Namespace
from kvpact.harness.cluster import local_store
from kvpact.inherited import start_afresh

NODES, WIDTH = 1000, 4
DIAL_S = 0.02
DESCRIPTORS, LOOKUPS = 256, 300


def offload_s(executor, blocks):
    """Plain keys lie on as many nodes, which are likely all new to the rank."""
    keys, began_s = [os.urandom(16) for _ in range(blocks)], time.monotonic()
    if not all((done := executor.offload(None, keys, range(blocks), if_absent=True).result(10)).ok):
        raise RuntimeError(f"an offload failed: {done}")
    return time.monotonic() - began_s


def scenes(executor):
    one_s, wide_s = (
        median(offload_s(executor, blocks) for _ in range(15)) for blocks in (1, WIDTH)
    )
    took = f"{1000 * wide_s:.0f} ms, and {1000 * one_s:.0f} ms to one"
    yield f"an offload to {WIDTH} new nodes takes {took}", wide_s < one_s + 2 * DIAL_S
    resource.prlimit(executor.stats().executor_pid, resource.RLIMIT_NOFILE, (DESCRIPTORS,) * 2)
    reasons, blamed = Counter(), set()
    for _ in range(LOOKUPS):
        keys = [os.urandom(16) for _ in range(WIDTH)]
        reasons.update(executor.lookup(None, keys).result(10).reasons)
        blamed.update(node for node, share in executor.stats().nodes.items() if share < 1)
    failed = reasons.total() - reasons["absent"]
    told = f"{failed} of {reasons.total():,} visits fail, and {len(blamed)} nodes are blamed"
    yield f"with {DESCRIPTORS} descriptors, {told}", not (failed or blamed)


def main():
    start_afresh()
    missed = False
    with local_store() as store:
        nodes = ",".join(start_relay(store.nodes[0].address, NODES, DIAL_S))
        identity = {"namespace": Namespace("many-nodes", "uint8"), "generation": "g"}
        with Executor(
            HostPool(WIDTH, 4096), store=nodes, ranks=[store.address()], rank=0, **identity
        ) as executor:
            executor.wait_ready(30)
            for line, met in scenes(executor):
                print(f"{'met   ' if met else 'MISSED'} {line}", flush=True)
                missed |= not met
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
