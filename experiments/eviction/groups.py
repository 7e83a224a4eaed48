"""The chat trace on groups of nodes that each hold every fourth piece of a chain, against an LRU.

    python experiments/eviction/groups.py TRACE [--seconds 31] [--identities 1] [--nodes 4]

It drives real indexes with no network. Requests that share a timestamp are staged together before
any is published, as they would be on running nodes. With several identities, each conversation
belongs to one of them. It also prints what the nodes estimate for other capacities.
"""

import argparse
import json
from array import array
from collections import Counter, OrderedDict
from hashlib import blake2b
from itertools import count, groupby
from statistics import fmean

from kvpact import codes
from kvpact.store.index import Index
from kvpact.wire.store_messages import HIT_RATIOS, Offload

SPLIT = 10  # the trace's blocks have 512 tokens
WIDTH, PIECE_BLOCKS, RUN_BLOCKS = 4, 16, 1024
BLOCK_BYTES = 1 << 18

_tags = count()


def number_of(*names):
    return int.from_bytes(blake2b(repr(names).encode(), digest_size=8).digest())


def bursts(path, identities, copies):
    """Lists of an identity and a chain. Copies of the trace are shifted in time."""
    with open(path, encoding="utf-8-sig") as lines:
        rows = [json.loads(line) for line in lines if line.strip()]
    span_ms, timed = rows[-1]["timestamp"] + 1, []
    for copy in range(copies):
        for row in rows:
            first, *rest = row["hash_ids"]
            identity = number_of(copy, rest[:1]) % identities
            names = [first << 16 | identity, *[name << 16 | copy << 10 | identity for name in rest]]
            at_ms = (row["timestamp"] + copy * span_ms // copies) % span_ms
            timed.append((at_ms, identity, [n * SPLIT + p for n in names for p in range(SPLIT)]))
    timed.sort(key=lambda request: request[0])
    new_blocks = len({name for *_, chain in timed for name in chain})
    together = groupby(timed, key=lambda request: request[0])
    return [[request[1:] for request in burst] for _, burst in together], new_blocks / span_ms * 1e3


def deal(chain, nodes):
    """Each node's blocks, and their positions. The shared prompt is a run of its own."""
    lanes, width = {}, min(WIDTH, nodes)
    for at, name in enumerate(chain):
        if at in (0, SPLIT) or at % RUN_BLOCKS == 0:
            head, home = at, number_of(name)
        node = (home + (at - head) // PIECE_BLOCKS % width * (nodes // width)) % nodes
        blocks, positions = lanes.setdefault((node, home), ([], []))
        blocks.append(home.to_bytes(8)[:4] + name.to_bytes(12))
        positions.append(at)
    return lanes


def replay(requests, indexes):
    hits = Counter()
    for burst in requests:
        staged = []
        for identity, chain in burst:
            prefix, missing = len(chain), []
            for (node, _), (blocks, positions) in deal(chain, len(indexes)).items():
                index = indexes[node]
                found = index.find(blocks, 0)[0]
                index.published.touch(blocks, 0)
                if absent := [at for at, code in enumerate(found) if code != codes.HIT]:
                    prefix = min(prefix, positions[absent[0]])
                    missing.append((index, [(blocks[at], positions[at]) for at in absent]))
            hits[identity] += prefix
            for index, pairs in missing:
                offload = Offload(next(_tags).to_bytes(16), b"g", len(chain), 1, BLOCK_BYTES)
                staging = index.begin(offload, 0, identity.to_bytes(16))
                blocks, positions = [b for b, _ in pairs], [at - prefix for _, at in pairs]
                arrival = index.stage(staging, positions, blocks, 0, 0)
                index.staged(arrival, array("Q", [0] * len(blocks)))
                staged.append((index, offload))
        for index, offload in staged:
            index.settle(offload.tag, bytes([codes.STORED]) * offload.count)
    return hits


def lru_hits(requests, capacity_blocks):
    held, hits = OrderedDict(), Counter()
    for identity, chain in (request for burst in requests for request in burst):
        hits[identity] += [*(name in held for name in chain), False].index(False)
        for name in reversed(chain):
            held[name] = None
            held.move_to_end(name)
        while len(held) > capacity_blocks:
            held.popitem(last=False)
    return hits


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", help="the Mooncake FAST'25 conversation trace (Apache-2.0)")
    parser.add_argument("--seconds", type=float, nargs="+", default=[31], help="of capacity")
    parser.add_argument("--identities", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--copies", type=int, default=1, help="of the trace")
    options = parser.parse_args()
    requests, new_blocks_per_s = bursts(options.trace, options.identities, options.copies)
    wanted = sum(len(chain) for burst in requests for _, chain in burst)
    for seconds in options.seconds:
        node_blocks = round(seconds * new_blocks_per_s / options.nodes)
        indexes = [Index(node_blocks * BLOCK_BYTES) for _ in range(options.nodes)]
        ours, lru = replay(requests, indexes), lru_hits(requests, node_blocks * options.nodes)
        worst = min(ours[identity] / hits for identity, hits in lru.items())
        print(
            f"{seconds:g} s, {options.identities} identities, {options.nodes} nodes of "
            f"{node_blocks} blocks: hits {ours.total() / wanted:.2%}, "
            f"LRU {lru.total() / wanted:.2%}, ratio {ours.total() / lru.total():.2f}; "
            f"the worst identity's {worst:.2f}",
            flush=True,
        )
        stats = [index.snapshot() for index in indexes]
        for scale, name in HIT_RATIOS.items():
            ratio = fmean(getattr(node, name) for node in stats)
            print(f"  the nodes give {ratio:.2%} for {scale * seconds:g} s")


if __name__ == "__main__":
    main()
