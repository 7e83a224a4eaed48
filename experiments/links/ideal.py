"""What the small rig would give if every link were scheduled perfectly, with no round trip or CPU.

Each link serves its transfers by one rule. A run lies on four of the six nodes, or on all of them.
"""

from collections import Counter, defaultdict
from itertools import takewhile
from random import Random
from types import SimpleNamespace

import numpy as np

from kvpact.harness.workloads import Chat
from kvpact.keys.chains import PIECE_BLOCKS, Groups

REPLICAS, NODES, BLOCK_BYTES, STEP_S, WARMUP_S, END_S = 12, 6, 256 << 10, 0.002, 8, 33
ORDERS = {
    "shared equally": None,
    "oldest first": lambda job: job.began_s,
    "least left first": lambda job: sum(job.left.values()),
}


def play(seed, order, capped, link_rate, width=4):
    chat = Chat(seed, 3900 / REPLICAS, request_blocks=200, think_s=3)
    requests = sorted(
        (request.due_s, replica, request)
        for replica in range(REPLICAS)
        for request in takewhile(lambda r: r.due_s < END_S, chat.requests(replica, REPLICAS, 0))
    )
    stored, begun, jobs, waits_s, hits, wanted = set(), set(), [], [], 0, 0

    def begin(kind, replica, chain, positions):
        lanes = Groups(NODES, width).lanes(Random(chain[min(4, len(chain) - 1)]).randrange(NODES))
        nodes = [lanes[at // PIECE_BLOCKS % width] for at in positions]
        left = Counter([(kind, node if capped == "nodes" else replica) for node in nodes])
        job = SimpleNamespace(kind=kind, began_s=now, left=left)
        job.blocks = [chain[at] for at in positions]
        jobs.append(job)

    for now in np.arange(0, END_S + 1, STEP_S):
        while requests and requests[0][0] <= now:
            _, replica, request = requests.pop(0)
            found = len(list(takewhile(stored.__contains__, request.chain)))
            if now >= WARMUP_S:
                hits, wanted = hits + found, wanted + len(request.chain) - request.fresh
            begin("reload", replica, request.chain, range(found))
            new = [at for at, block in enumerate(request.chain) if block not in begun]
            begun.update(request.chain)
            begin("offload", replica, request.chain, new)
        lines = defaultdict(list)
        for job in jobs:
            for link in job.left:
                lines[link].append(job)
        for link, line in lines.items():
            for job in (served := [min(line, key=order)] if order else line):
                job.left -= Counter({link: link_rate * STEP_S / BLOCK_BYTES / len(served)})
        for job in [job for job in jobs if not job.left]:
            jobs.remove(job)
            if job.kind == "offload":
                stored.update(job.blocks)
            elif job.blocks and job.began_s >= WARMUP_S:
                waits_s.append(now - job.began_s)
    return hits / wanted, np.percentile(waits_s, 99) * 1000


for name, order in ORDERS.items():
    shares = [f"{play(seed, order, 'replicas', 75e6)[0]:.1%}" for seed in range(3)]
    print(f"replicas' links, {name}: prefix hits", *shares)
    for width in (4, 6):
        waits = [f"{play(seed, order, 'nodes', 150e6, width)[1]:.0f}" for seed in range(3)]
        print(f"nodes' links, width {width}, {name}: reload p99 in ms", *waits)
