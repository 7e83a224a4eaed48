"""Replicas that race to store a tree of long chains, in a seeded order, on any kind of store."""

import random
from collections import Counter
from itertools import count, pairwise

from cluster import agreed

from kvpact.executor.matching.walk import NARROW_CUTS
from kvpact.keys.forms import hash_of

MAX_BLOCKS = 1500
LENGTHS = (1, 8, 50, 70, 140, 200, 300, 380, 600, MAX_BLOCKS)


class Race:
    """Only every second replica reloads its hits."""

    def __init__(self, cluster, store, seed, replicas=4, ranks=1):
        self.replicas = [
            cluster.replica(ranks, slots=MAX_BLOCKS, slice_bytes=16, store=store)
            for _ in range(replicas)
        ]
        self.seen = Counter()
        self._rng = random.Random(seed)
        self._hashes = (b"%d/%d" % (seed, number) for number in count())

    def run(self, trees):
        for tree in range(trees):
            self.store_tree((4, 6, 4, 16)[tree % 4])
        assert all(self.seen[way] for way in ("continued", "extended", "checked"))

    def store_tree(self, requests):
        """Checks make fork points too, so some trees are only checked at the end."""
        rng, stored = self._rng, []
        chains = [self._grown([], rng.choice(LENGTHS[2:]))]
        for _ in range(requests - 1):
            parent = rng.choice((chains[0], rng.choice(chains)))
            kept = rng.choice(
                (len(parent), rng.randint(1, len(parent)), rng.choice(NARROW_CUTS), 20)
            )
            chains.append(self._grown(parent[:kept], rng.choice((0, *LENGTHS[:-1]))))
        waiting = [(r := rng.choice(self.replicas), self._request(r, chain)) for chain in chains]
        active, width, checks_each = [], rng.choice((3, 8, requests)), rng.random() < 0.7
        while waiting or active:
            while waiting and len(active) < width:
                active.append(waiting.pop(0))
            offloads = []
            # Offloads of different replicas are in flight together, and during others' matches.
            for replica, request in dict(rng.choices(active, k=rng.randint(1, 4))).items():
                if (step := next(request, None)) is None:
                    active.remove((replica, request))
                elif step:
                    offloads.append((replica, *step))
            for _, submissions, _ in offloads:
                done = agreed(submissions)
                assert all(done.ok), set(done.reasons)
            for writer, _, prefix in offloads:
                stored.append(prefix)
                if checks_each:
                    self._check(rng.choice([r for r in self.replicas if r is not writer]), prefix)
        for prefix in stored:
            self._check(rng.choice(self.replicas), prefix)

    def _grown(self, chain, blocks):
        return chain + [next(self._hashes) for _ in range(min(blocks, MAX_BLOCKS - len(chain)))]

    def _parts(self, start, stop):
        inner = range(start + 1, stop)
        ends = self._rng.sample(inner, min(len(inner), self._rng.choice((0, 0, 1, 2))))
        return list(pairwise([start, *sorted(ends), stop])) if start < stop else []

    def _request(self, replica, chain):
        """Yields after each match, and each offload with the prefix that it completes."""
        rng, done, missing = self._rng, None, []
        for start, stop in self._parts(0, len(chain)):
            if done and stop == len(chain) and rng.random() < 0.5:
                keys, hits = done.extend(chain[start:]), 0
                self.seen["extended"] += 1
            else:
                done = replica.run("match", chain[start:stop], after=done)
                keys, hits = done.keys, done.leading_hits
                self.seen["continued"] += start > 0
                self._reload(replica, keys[:hits])
                yield ()
            missing += [(start + b, keys[a:b]) for a, b in self._parts(hits, len(keys))]
            while missing and (stop == len(chain) or rng.random() < 0.5):
                if rng.random() < 0.05:  # the engine has dropped the request
                    return
                end, part = missing.pop(0)
                for slot, key in enumerate(part):
                    replica.fill(slot, hash_of(key))
                yield replica.submit("offload", part, range(len(part))), chain[:end]

    def _reload(self, replica, keys):
        if keys and replica in self.replicas[::2]:
            assert all(replica.run("reload", keys, range(len(keys))).ok)
            assert all(replica.holds(slot, hash_of(key)) for slot, key in enumerate(keys))

    def _check(self, replica, prefix):
        done, parts = None, self._parts(0, len(prefix))
        tail = self._grown([], self._rng.choice((0, 0, 1)))
        for start, stop in parts:
            hashes = prefix[start:stop] + (tail if stop == len(prefix) else [])
            done = replica.run("match", hashes, after=done)
            assert start + done.leading_hits == stop, parts
            self._reload(replica, done.keys[: done.leading_hits])
        self.seen["checked"] += 1
