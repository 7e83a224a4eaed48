"""Compares placements on real processes. Check out commit 6e5e32e, apply runs.patch, and then run:

PYTHONPATH=benchmarks python experiments/placement/cluster.py TRACE
"""

import argparse
import hashlib
import json
import signal
import time
from statistics import mean

import psutil
from simulate import NODES, PLACEMENTS, SPLIT
from uneven import agreed, busiest_over_mean, counting, replica, serve, store_nodes, submit

from kvpact import identity

ONE_CONVERSATION_IN = 16
PAUSED_NODES = 8
RANKS = 2
SLICE_BYTES = 1024
HEAL_TIMEOUT_S = 30


def keys_in_runs(chain, placement):
    """Tags each key with its run, since an offload of a chain's tail never sees the head."""
    tags = (hashlib.blake2b(b"%d" % name, digest_size=8).digest() for name in placement(chain))
    return [identity.RUN_MARK + tag + b"%d" % name for tag, name in zip(tags, chain, strict=True)]


def cpu_s(pids):
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def hits_while_paused(process, executors, prefixes):
    process.send_signal(signal.SIGSTOP)
    try:
        return sum(agreed(submit(executors, "reload", keys)).leading_hits for keys in prefixes)
    finally:
        process.send_signal(signal.SIGCONT)


def await_health(executors):
    deadline = time.monotonic() + HEAL_TIMEOUT_S
    while any(min(executor.stats().nodes.values()) < 1 for executor in executors):
        if time.monotonic() > deadline:
            raise TimeoutError("the store did not heal")
        time.sleep(0.1)


def measure(chains):
    with store_nodes(NODES, "64MiB") as nodes, replica(nodes, RANKS, SLICE_BYTES, 4096) as ranks:
        groups = [p.pid for p in nodes.values()], [rank.stats().executor_pid for rank in ranks]
        await_health(ranks)
        before = [cpu_s(pids) for pids in groups]
        with counting(nodes, "slices_in", "slices_out") as slices:
            prefixes = [chain[: serve(ranks, chain)] for chain in chains]
        spent = [cpu_s(pids) - start for pids, start in zip(groups, before, strict=True)]
        prefixes, kept = [prefix for prefix in prefixes if prefix], []
        hits = sum(map(len, prefixes))
        for process in list(nodes.values())[:PAUSED_NODES]:
            await_health(ranks)
            kept.append(hits_while_paused(process, ranks, prefixes) / hits)
    node_us, executor_us = (seconds * 1e6 / sum(slices) for seconds in spent)
    return (
        f"{hits} hits, busiest/mean {busiest_over_mean(slices):.2f}, CPU us a slice: "
        f"nodes {node_us:.0f}, executors {executor_us:.0f}; "
        f"hits kept {mean(kept):.0%} ({min(kept):.0%}-{max(kept):.0%})"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", help="the Mooncake FAST'25 conversation trace (Apache-2.0)")
    with open(parser.parse_args().trace, encoding="utf-8-sig") as lines:
        chains = [json.loads(line)["hash_ids"] for line in lines if line.strip()]
    # Every chain starts with block 0, so the second block names the conversation.
    chains = [c for c in chains if c[1:] and c[1] % ONE_CONVERSATION_IN == 0]
    chains = [[name * SPLIT + part for name in c for part in range(SPLIT)] for c in chains]
    for name in ("each block", "growing runs", "runs of 16", "runs of 64"):
        print(f"{name}:", measure([keys_in_runs(c, PLACEMENTS[name]) for c in chains]), flush=True)


if __name__ == "__main__":
    main()
