"""What replicas do, and the checks on what they are served.

Every hit must be the very write that its exact key names. While the world is *calm*, every stored
block must hit too, and every offload must succeed.
"""

from itertools import count
from typing import NamedTuple

from kvpact import Verdict
from kvpact.keys.forms import is_placed, stamp_of
from simulation.checks import Violation
from simulation.membership.replica import SLOTS

GAP_S = 0.05
BLOCKS = 8  # of an offload


class Written(NamedTuple):
    key: bytes  # exact
    label: int  # which is in its slices


class Traffic:
    def __init__(self, world):
        self.written = {}  # by generation
        self.chains = []  # the hashes, with the writes of all of them
        self._world, self._labels, self._plain_keys = world, count(1), []

    def mixed(self, replica, until_s, write_chance):
        world, rng = self._world, self._world.rng
        while world.clock.now < until_s:
            known = self.written.get(replica.generation, [])
            if not known or world.clock.chance(write_chance):
                yield from self.write(replica, rng.choice(["plain", "plain", "chain", "rival"]))
            elif self.chains and world.clock.chance(0.2):
                yield from self.match(replica, *rng.choice(self.chains))
            else:
                yield from self.read(replica, rng.sample(known, min(len(known), SLOTS // 2)))
            yield rng.uniform(0, 2 * GAP_S)

    def write(self, replica, kind, blocks=BLOCKS):
        """Returns whether all are stored. A rival writes keys again, with other bytes."""
        world, began_s = self._world, self._world.clock.now
        labels = [next(self._labels) for _ in range(blocks)]
        keys = hashes = [b"block %d" % label for label in labels]
        if kind == "rival" and self._plain_keys:
            keys = world.rng.choice(self._plain_keys)
        elif kind == "plain" and blocks == BLOCKS:
            self._plain_keys.append(keys)
        elif kind == "chain":
            found = yield "match", hashes
            keys = found.keys if found else hashes
        for slot, label in enumerate(labels):
            replica.fill(slot, label)
        done = yield "offload", keys, range(blocks)
        stored = [n for n in range(blocks) if done and done.verdicts[n] is Verdict.STORED]
        written = [Written(done.exact_keys[n], labels[n]) for n in stored]
        self.written.setdefault(replica.generation, []).extend(written)
        world.counts["stored"] += len(written)
        if kind == "chain" and keys is not hashes and len(written) == blocks:
            self.chains.append((hashes, written))
        if not (is_whole := bool(done) and all(done.ok)) and world.was_calm_since(began_s):
            raise Violation("work", f"an offload failed: {done and set(done.reasons)}")
        return is_whole

    def read(self, replica, written):
        for placed in (False, True):  # one call cannot have both
            if some := [each for each in written if is_placed(each.key) == placed]:
                yield from self._reload(replica, some)

    def _reload(self, replica, written):
        world, began_s = self._world, self._world.clock.now
        for slot in range(len(written)):
            replica.fill(slot, 0)
        done = yield "reload", [each.key for each in written], range(len(written))
        is_retired = world.retired_s.get(replica.generation, began_s) < began_s
        for slot, each in enumerate(written):
            if done and done.ok[slot]:
                world.counts["hit"] += 1
                if replica.label_in(slot) != each.label:
                    raise Violation("one write", f"an exact key gave another write: {each.label}")
                if is_retired:
                    raise Violation("revoked", f"a block of {replica.generation} was served")
                self._judge_hit(each.key, replica.tenant, began_s)
            elif not is_retired:
                self._judge_miss([each], began_s, done and done.reasons[slot])

    def match(self, replica, hashes, written):
        began_s = self._world.clock.now
        done = yield "match", hashes
        hits = done.leading_hits if done else 0
        if hits:
            exact = [
                Written(key, w.label) for key, w in zip(done.keys, written[:hits], strict=False)
            ]
            yield from self.read(replica, exact)
        if hits < len(hashes):
            self._judge_miss(written[: hits + 1], began_s, "a match stopped short")

    def read_all(self, replica):
        known = list(self.written.get(replica.generation, []))
        for at in range(0, len(known), SLOTS):
            yield from self.read(replica, known[at : at + SLOTS])
        for chain in list(self.chains) if replica in self._world.replicas else ():
            yield from self.match(replica, *chain)

    def _judge_hit(self, key, tenant, began_s):
        """For writes with terms."""

    def _is_excused(self, key):
        return stamp_of(key) in self._world.excused

    def _judge_miss(self, needed, began_s, why):
        world = self._world
        stamp = stamp_of(needed[-1].key)
        if self._is_excused(needed[-1].key) or not world.was_calm_since(began_s):
            world.counts["excused miss"] += 1
            return
        holders = [node.address for node in world.living() if stamp in node.stamps()]
        promise = "hidden" if holders else "lost"
        raise Violation(promise, f"block {needed[-1].label} missed ({why}); it is on {holders}")
