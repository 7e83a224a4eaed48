"""The least that a reload or an offload can take: its longest lane, alone on a node's link."""

from itertools import takewhile

import numpy as np

from kvpact.chains import PIECE_BLOCKS
from kvpact.harness.workloads import Chat

RIGS = {  # replicas, blocks a second, blocks a request, a block's bytes, a link's bytes a second
    "small rig": (12, 3900, 200, 256 << 10, 150e6),
    "scale model": (240, 92000, 300, 64 << 10, 100e6),
}


def longest_lane(start, stop, width):
    return np.bincount(np.arange(start, stop) // PIECE_BLOCKS % width).max()


for name, (replicas, rate, blocks, block_bytes, link_rate) in RIGS.items():
    chat = Chat(0, rate / replicas, request_blocks=blocks, think_s=3)
    each = (
        takewhile(lambda r: r.due_s < 32, chat.requests(n, replicas, 0)) for n in range(replicas)
    )
    sizes = [(len(r.chain) - r.fresh, len(r.chain)) for own in each for r in own if r.due_s >= 8]
    spans = {"reload": [(0, hits) for hits, _ in sizes], "offload": sizes}
    for width in (1, 2, 4, 6):
        for kind, own in spans.items():
            lanes = [longest_lane(start, stop, width) for start, stop in own if start < stop]
            p50, p99 = np.percentile(lanes, (50, 99)) * block_bytes / link_rate * 1000
            print(f"{name}, width {width}: {kind} {p50:.0f} / {p99:.0f} ms")
