"""A replica of two ranks that serves chats, checks every byte, and prints its counts when asked.

    python chats.py STORE SEED RANK,RANK TERMS

It uses only the documented API and imports nothing beside it, so any release can run it. Replicas
with one seed serve the same chats in the same order. TERMS are its offloads' settings, as JSON.
"""

import itertools
import json
import random
import select
import sys
from collections import Counter

from kvpact import Executor, HostPool, Namespace

SLICE_BYTES = 8192
CHATS, TURNS, TURN_BLOCKS = 40, 8, 4
GAP_S = 0.01


def contents(block_hash, rank):
    return random.Random(block_hash + bytes([rank])).randbytes(SLICE_BYTES)


class Replica:
    def __init__(self, store, addresses, terms):
        self.terms = terms
        self.pools = [HostPool(TURNS * TURN_BLOCKS, SLICE_BYTES) for _ in range(2)]
        names = {"namespace": Namespace("upgrade", "bfloat16"), "generation": "weights"}
        self.ranks = [
            Executor(pool, store=store, rank=rank, ranks=addresses, **names)
            for rank, pool in enumerate(self.pools)
        ]
        for rank in self.ranks:
            rank.wait_ready(60)
        self.counts = Counter()
        self._ids = itertools.count()

    def call(self, kind, *arguments, **terms):
        op_id = next(self._ids)
        calls = [getattr(rank, kind)(op_id, *arguments, **terms) for rank in self.ranks]
        first, second = (call.result(30) for call in calls)
        self.counts["disagreed"] += first.verdicts != second.verdicts
        return first

    def serve(self, hashes, known):
        """`known` leading blocks have been stored. Returns how many have been afterwards."""
        match, hits = self.call("match", hashes), 0
        if found := match.leading_hits:
            hits = self.call("reload", match.keys[:found], range(found)).leading_hits
        self.counts.update(requests=1, wanted=len(hashes), hit=hits)
        self.counts["lost"] += found < known and match.reasons[found] == "absent"
        for rank, pool in enumerate(self.pools):
            for slot, block_hash in enumerate(hashes):
                if slot < hits:
                    self.counts["wrong"] += pool[slot] != contents(block_hash, rank)
                pool[slot][:] = bytes(SLICE_BYTES) if slot < hits else contents(block_hash, rank)
        if hits < len(hashes):
            slots = range(hits, len(hashes))
            stored = self.call("offload", match.keys[hits:], slots, **self.terms).ok
            hits += [*stored, False].index(False)
        return hits


def main(store, seed, addresses, terms):
    replica = Replica(store, addresses, json.loads(terms))
    rng, numbers = random.Random(seed), itertools.count(CHATS)
    chats = [(number, 1, 0) for number in range(CHATS)]
    while True:
        if select.select([sys.stdin], [], [], GAP_S)[0]:
            if not sys.stdin.readline():
                break
            print(json.dumps(replica.counts), flush=True)
        number, turn, known = chats[at := rng.randrange(CHATS)]
        hashes = [f"{seed} {number} {block}".encode() for block in range(turn * TURN_BLOCKS)]
        known = replica.serve(hashes, known)
        chats[at] = (number, turn + 1, known) if turn < TURNS else (next(numbers), 1, 0)
    for rank in replica.ranks:
        rank.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
