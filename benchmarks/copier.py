"""How fast nodes hand over their blocks, and what that costs the reloads on the same link.

python -m benchmarks.copier [--gbit 2] [--join [--reloads 0.8]] [--nodes 2]

By default one of two nodes is drained. The rate is that of the middle 80% of the bytes, which
leaves out the steps in which the map changes.
"""

import argparse
import contextlib
import os
import statistics
import sys
import threading
import time
from random import Random

from kvpact import Executor, HostPool, Namespace
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.operator.admin import Admin
from kvpact.harness.cluster import LocalStore
from kvpact.harness.cluster.network import SWITCH_ADDRESS, Link, Switch, enter_private_network
from kvpact.net.query import node_stats
from kvpact.sizes import parse_size

CHAIN_BYTES = 8 << 20
CALM_S = 3


def start(args, store):
    """Returns the node that is to join or leave."""
    switch = args.gbit and Switch(store, store.context)
    store.host = SWITCH_ADDRESS if switch else store.host
    store.add_etcd([store.address()])
    for _ in range(args.nodes):
        host = switch and switch.add_host(Link(args.gbit * 1e9 / 8))
        node = store.add_node(args.bytes * 5 // 2, address=host and f"{host.address}:7400")
        node.command[0], node.inside = args.python, host.entrance if host else ()
    if args.join:
        store.nodes.pop()
    store.start()
    return node


def fill(executor, chains, blocks):
    for _ in range(chains):
        keys = executor.match(None, [os.urandom(16) for _ in range(blocks)]).result().keys
        assert all(executor.offload(None, keys, range(blocks)).result().ok)
        yield keys


def reload_steadily(executor, chains, gap_s, waits_s, over):
    rng, due_s = Random(0), time.monotonic()
    while not over.wait(max((due_s := due_s + gap_s) - time.monotonic(), 0)):
        keys, began_s = rng.choice(chains), time.monotonic()
        is_whole = all(executor.reload(None, keys, range(len(keys))).result().ok)
        waits_s.append(time.monotonic() - began_s if is_whole else float("inf"))


def watch(node, is_done):
    """Samples of the time, the bytes that the node holds, and those that it has sent to ranks."""
    samples = []
    with contextlib.suppress(OSError):  # a drained node exits
        while not is_done():
            stats = node_stats(node.address)
            samples.append((time.monotonic(), stats.used_bytes, stats.bytes_out))
            time.sleep(0.05)
    return samples


def describe(waits_s):
    p50, p99 = (statistics.quantiles(waits_s, n=100, method="inclusive")[at] for at in (49, 98))
    return f"p50 {1e3 * p50:.1f} ms, p99 {1e3 * p99:.1f} ms"


def measure(args, store):
    node, blocks = start(args, store), max(1, min(CHAIN_BYTES // args.block, 1024))
    admin, pool = Admin(parse_location(store.url)), HostPool(blocks, args.block)
    where = {"store": store.url, "ranks": [store.address()], "rank": 0}
    executor = Executor(pool, namespace=Namespace("copier", "uint8"), generation="g", **where)
    store.callback(executor.close)
    executor.wait_ready()
    for slot in range(blocks):
        pool[slot][:] = os.urandom(args.block)
    count = args.bytes * args.nodes // (blocks * args.block)
    chains, waits_s, over = list(fill(executor, count, blocks)), [], threading.Event()
    link_rate, calm = args.gbit * 1e9 / 8, 0
    if args.reloads:
        gap_s = blocks * args.block / (args.reloads * link_rate)
        reader = threading.Thread(
            target=reload_steadily, args=(executor, chains, gap_s, waits_s, over)
        )
        reader.start()
        time.sleep(CALM_S)
        calm = len(waits_s)
    node.start() if args.join else admin.start_drain(node.address)
    members = args.nodes if args.join else args.nodes - 1
    (waiter := threading.Thread(target=admin.wait_even, args=(members, 3600))).start()
    samples = watch(store.nodes[0] if args.reloads else node, lambda: not waiter.is_alive())
    over.set()
    moved = [abs(used - samples[0][1]) for _, used, _ in samples]
    first, last = (next(n for n, m in enumerate(moved) if m >= s * moved[-1]) for s in (0.1, 0.9))
    took_s = samples[last][0] - samples[first][0]
    rate = (moved[last] - moved[first]) / took_s
    if args.reloads:
        reader.join()
        print(f"reloads before: {describe(waits_s[:calm])}; meanwhile: {describe(waits_s[calm:])}")
    lost = sum(not all(executor.reload(None, keys, range(blocks)).result().ok) for keys in chains)
    print(f"{moved[-1] / 1e9:.2f} GB at {rate / 1e6:.0f} MB/s; {lost} of {count} chains lost")
    if link_rate:
        reloaded = (samples[last][2] - samples[first][2]) / took_s
        print(
            f"{rate / (link_rate - reloaded):.0%} of what {reloaded / 1e6:.0f} MB/s of reloads left"
        )
    return lost


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gbit", type=float, default=2, help="each node's link; 0 for loopback")
    parser.add_argument(
        "--reloads", type=float, default=0, help="their share of its link, at first"
    )
    parser.add_argument("--join", action="store_true", help="the last node joins")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--bytes", type=parse_size, default=1 << 30, help="about so many move")
    parser.add_argument("--block", type=parse_size, default=1 << 20, help="a block's size")
    parser.add_argument("--python", default=sys.executable, help="of the release for the nodes")
    args = parser.parse_args()
    if args.reloads and not (args.gbit and args.join and args.nodes == 2):
        parser.error("--reloads loads the one giver of a --join, on a capped link")
    if args.gbit:
        enter_private_network()
    with LocalStore() as store:
        sys.exit(measure(args, store) > 0)
