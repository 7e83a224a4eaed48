"""K19: on starved cores, blocks fail as `node_unhealthy` although no node has a fault.

Four nodes and six replicas of 8 ranks share two cores. Each replica is offered 120 calls a second,
which offload or reload 12 plain keys. Overload may be refused or shed as `overloaded`, but a busy
node must never be taken for a sick one (promise 7).

--control  the same processes on the same cores, with 3 calls a second
"""

import multiprocessing
import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack

from kvpact import Executor, HostPool, Namespace

CONTROL = "--control" in sys.argv
HOST, NODES, REPLICAS, RANKS = "127.22.9.1", 4, 6, 8
RATE, KEYS, SLOTS, SECONDS = 3 if CONTROL else 120, 12, 4800, 30


def address():
    with socket.socket() as sock:
        sock.bind((HOST, 0))
        return f"{HOST}:{sock.getsockname()[1]}"


def replica(number, store, ranks, start, results):
    executors = [
        Executor(
            HostPool(SLOTS, 1024),
            store=store,
            rank=rank,
            ranks=ranks,
            namespace=Namespace("m", "bf16"),
            generation="g",
        )
        for rank in range(RANKS)
    ]
    for executor in executors:
        executor.wait_ready(90)
    start.wait(90)
    time.sleep(2)
    began, epoch, rng = time.monotonic(), executors[0].stats().epoch, random.Random(number)
    free, left, sick, call = list(range(0, SLOTS, KEYS)), {}, set(), 0

    def ended(first):
        left[first] -= 1
        if not left[first]:
            free.append(first)

    while (now := time.monotonic()) < began + SECONDS:
        for _ in range(min(int((now - began) * RATE) - call, 10)):
            call += 1
            if free:
                kind, first = rng.choice(["offload", "reload"]), free.pop()
                left[first] = RANKS
                keys = [b"%d" % key for key in rng.sample(range(3000), KEYS)]
                for executor in executors:
                    if not getattr(executor, kind)(
                        call, keys, list(range(first, first + KEYS))
                    ).accepted:
                        ended(first)
        for executor in executors:
            for done in executor.poll():
                ended(done.slots[0])
        sick |= {node for node, share in executors[0].stats().nodes.items() if share < 1}
        time.sleep(0.005)
    stats = executors[0].stats()
    results.put((stats.verdicts, stats.reasons, len(sick), stats.epoch != epoch))
    time.sleep(3)
    for executor in executors:
        executor.close()


def main(stack):
    os.environ.update(KVPACT_LOG="error")
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    nodes = []
    for _ in range(NODES):
        command = ["kvpact", "store", "--listen", HOST + ":0", "--capacity", "64MiB"]
        node = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        stack.callback(node.wait)
        stack.callback(node.kill)
        nodes.append(node.stdout.readline().split()[-1])
    ports = set()
    while len(ports) < REPLICAS * RANKS:
        ports.add(address())
    start, results = multiprocessing.Barrier(REPLICAS), multiprocessing.Queue()
    for number in range(REPLICAS):
        ranks = [ports.pop() for _ in range(RANKS)]
        process = multiprocessing.Process(
            target=replica, args=(number, ",".join(nodes), ranks, start, results)
        )
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
    verdicts, reasons, sick, epochs = zip(
        *[results.get(timeout=150) for _ in range(REPLICAS)], strict=False
    )
    verdicts, reasons = sum(verdicts, Counter()), sum(reasons, Counter())
    print("blocks:", dict(verdicts), "reasons:", dict(reasons))
    print(f"nodes avoided, by replica: {sick}; replicas whose epoch ended: {sum(epochs)}")
    if not verdicts["stored"]:
        raise RuntimeError("nothing was stored")
    return 1 if reasons["node_unhealthy"] or any(sick) or any(epochs) else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with ExitStack() as stack:
            status = main(stack)
    except Exception as error:
        print("the set-up failed:", repr(error))
        status = 2
    sys.exit(status)
