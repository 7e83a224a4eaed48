"""Replays chains against independent nodes: the real index, or a rival policy in its place."""

import hashlib
import json
from array import array
from functools import cache
from itertools import count

from kvpact import codes
from kvpact.chains import MAX_RUN_BLOCKS
from kvpact.executor.matching.placing import MIN_RUN_BLOCKS, MIN_RUNS_A_NODE
from kvpact.store.index import Index
from kvpact.wire.store_messages import Offload

BLOCK_BYTES = 1 << 24

_tags = count()


def read_trace(path):
    """Returns (seconds, chain) for each request of a trace in Mooncake's format."""
    with open(path, encoding="utf-8-sig") as lines:
        rows = [json.loads(line) for line in lines if line.strip()]
    return [(row["timestamp"] / 1000, row["hash_ids"]) for row in rows]


def new_blocks_per_s(requests):
    distinct = {name for _, chain in requests for name in chain}
    return len(distinct) / (requests[-1][0] - requests[0][0])


def overlay(requests, copies):
    """More users: copies of the trace, shifted in time, that share only the system prompt."""
    span_s = requests[-1][0] - requests[0][0]
    names = 1 + max(max(chain) for _, chain in requests)
    return sorted(
        ((at_s + copy * span_s / copies) % span_s, [name and name + copy * names for name in chain])
        for copy in range(copies)
        for at_s, chain in requests
    )


@cache
def block_id(name):
    return hashlib.blake2b(repr(name).encode(), digest_size=16).digest()


class RealNode:
    def __init__(self, capacity_blocks):
        self.capacity_blocks = capacity_blocks
        self.index = Index(capacity_blocks * BLOCK_BYTES)
        self.blocks = self.index.published.segments

    def walk(self, blocks):
        reach = self.index.walk(blocks, self.index.order, False, 0)
        return reach.held, reach.forks

    def reload(self, blocks):
        self.index.published.touch(blocks, 0)

    def offload(self, blocks, positions):
        index = self.index
        offload = Offload(next(_tags).to_bytes(16), b"g", positions[-1] + 1, 1, BLOCK_BYTES)
        arrival = index.stage(index.begin(offload, 0), positions, blocks, 0, 0)
        index.staged(arrival, array("Q", [0] * len(blocks)))
        index.settle(offload.tag, bytes([codes.STORED]) * offload.count)


class RivalNode:
    """A policy that is told of one block at a time."""

    def __init__(self, make_policy, capacity_blocks):
        self.policy = make_policy(capacity_blocks)
        self.capacity_blocks = capacity_blocks
        self.blocks = set()
        self.next_ids = {}

    def walk(self, blocks):
        held = [*(block in self.blocks for block in blocks), False].index(False)
        self.reload(blocks[:held])
        if 0 < held < len(blocks):
            self.next_ids.setdefault(blocks[held - 1], set()).add(blocks[held])
        return held, [n + 1 for n in range(held) if len(self.next_ids.get(blocks[n], ())) > 1]

    def reload(self, blocks):
        for block in reversed(blocks):
            self.policy.touch(block)

    def offload(self, blocks, positions):
        for block in reversed(blocks):
            if block not in self.blocks and len(self.blocks) >= self.capacity_blocks:
                self.blocks.remove(victim := self.policy.evict())
                self.next_ids.pop(victim, None)
            self.blocks.add(block)
            self.policy.add(block)


def plain_hits(chain, nodes):
    """Each block has a node of its own. Reloads the stored prefix and offloads the rest."""
    blocks = [
        (block, nodes[int.from_bytes(block[:8]) % len(nodes)]) for block in map(block_id, chain)
    ]
    prefix = [*(block in node.blocks for block, node in blocks), False].index(False)
    for node, (batch, _) in _batches(blocks[:prefix]).items():
        node.reload(batch)
    for node, (batch, positions) in _batches(blocks[prefix:]).items():
        node.offload(batch, positions)
    return prefix


def _batches(blocks):
    batches = {}
    for position, (block, node) in enumerate(blocks):
        batch, positions = batches.setdefault(node, ([], []))
        batch.append(block)
        positions.append(position)
    return batches


def placed_hits(chain, nodes):
    """The same with runs that start at a fork, each with one home."""
    hits, at = 0, 0
    length = max(MIN_RUN_BLOCKS, min(nodes[0].capacity_blocks // MIN_RUNS_A_NODE, MAX_RUN_BLOCKS))
    while at < len(chain):
        place = block_id(chain[at])[:4]
        node = nodes[int.from_bytes(place) % len(nodes)]
        room = length - at % length
        blocks = [place + name.to_bytes(12, signed=True) for name in chain[at : at + room + 1]]
        held, forks = node.walk(blocks) if hits == at else (0, [])
        held = min(held, room)
        hits += held
        if held not in forks and (rest := blocks[held:room]):
            node.offload(rest, [at + held - hits + n for n in range(len(rest))])
            held += len(rest)
        at += held
    return hits


def prefix_hit_ratio(chains, make_node, capacity_blocks, node_count=1, hits=placed_hits):
    nodes = [make_node(round(capacity_blocks / node_count)) for _ in range(node_count)]
    return sum(hits(chain, nodes) for chain in chains) / sum(map(len, chains))
