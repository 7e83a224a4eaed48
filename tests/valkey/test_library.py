"""The library against a model, with steps in any order and any key evicted at any time."""

import random
from dataclasses import dataclass

import pytest

from kvpact import codes
from kvpact.backends.valkey.keys import block_keys, write_key
from kvpact.backends.valkey.library import FUNCTION, LIBRARY

pytestmark = [pytest.mark.valkey, pytest.mark.slow]
RANKS = 2


@dataclass
class Write:
    stamp: int
    steps: list  # that are still to come: each rank sets its slice, then tells the library
    order: int = 0
    verdict: str = ""


class Model:
    def __init__(self, server, seed, evictions):
        self.ask, self.rng, self.evictions = server.ask, random.Random(seed), evictions
        self.ask("FUNCTION", "LOAD", "REPLACE", LIBRARY)
        self.block = self.rng.randbytes(16)
        (self.key,) = block_keys([self.block], placed=seed % 2)
        self.writes, self.order, self.hits = {}, 0, 0

    def script(self, step, stamp=0):
        words = step, self.key, f"{stamp:016x}", RANKS, "generation"
        answer = self.ask("FCALL", FUNCTION, 0, *words)
        return answer[0], int(answer[1:], 16)

    def step(self):
        rng = self.rng
        if rng.random() < self.evictions and (keys := self.ask("KEYS", f"*{self.block.hex()}*")):
            self.ask("DEL", rng.choice(sorted(keys)))
        elif not self.writes or rng.random() < 0.1:
            ranks = rng.sample([*range(RANKS)] * 2, 2 * RANKS)
            steps = [(rank, rank in ranks[:i]) for i, rank in enumerate(ranks)]
            self.writes[len(self.writes) + 1] = Write(len(self.writes) + 1, steps)
        else:
            self.advance(rng.choice([*self.writes.values()][-3:]))

    def advance(self, write):
        if write.verdict and (not write.steps or self.rng.random() < 0.5):
            self.script(write.verdict, write.stamp)
        elif not write.verdict and self.rng.random() < 0.05:
            write.verdict = "abort"
        elif write.steps:
            rank, has_set = write.steps.pop(0)
            if not has_set:
                self.ask("HSET", write_key(self.key, write.stamp), rank, write.stamp)
            elif self.script("put", write.stamp)[0] == codes.STORED:
                assert not write.order, "a write became complete twice"
                self.order = write.order = self.order + 1
        else:
            write.verdict = "publish" if write.order else "abort"

    def latest(self):
        stored = [write for write in self.writes.values() if write.verdict == "publish"]
        return max(stored, key=lambda write: write.order).stamp if stored else None

    def check(self):
        code, stamp = self.script("get")
        if code == codes.HIT:
            self.hits += 1
            assert stamp == self.latest()
            assert self.ask("HMGET", self.key, *range(RANKS)) == [b"%d" % stamp] * 2


class Abstaining(Model):
    """Rank 0 may abstain at any step, and a write fails only because all ranks have."""

    def abstain(self, stamp, rank):
        self.ask("FCALL", FUNCTION, 0, "abstain", self.key, f"{stamp:016x}", rank, RANKS)

    def script(self, step, stamp=0):
        if step != "abort":
            return super().script(step, stamp)
        for rank in self.rng.sample(range(RANKS), RANKS):
            self.abstain(stamp, rank)

    def advance(self, write):
        if self.rng.random() < 0.1:
            self.abstain(write.stamp, 0)
        super().advance(write)


@pytest.mark.parametrize("kind", [Model, Abstaining])
@pytest.mark.parametrize("evictions", [0.02, 0.1])
def test_a_hit_is_always_all_of_the_latest_stored_write(start, evictions, kind):
    server, hits = start()[0], 0
    for seed in range(150):
        model = kind(server, seed, evictions)
        for _ in range(100):
            model.step()
            model.check()
        hits += model.hits
        server.ask("FLUSHALL")
    assert hits > 300


@pytest.mark.parametrize("kind", [Model, Abstaining])
def test_without_evictions_the_latest_stored_write_hits_once_verdicts_are_in(start, kind):
    server = start()[0]
    for seed in range(100):
        model = kind(server, seed, evictions=0)
        for _ in range(80):
            model.step()
        for write in model.rng.sample([*model.writes.values()], len(model.writes)):
            while write.steps or not write.verdict:
                model.advance(write)
            model.advance(write)
        latest = model.latest()
        assert model.script("get") == ((codes.HIT, latest) if latest else (codes.ABSENT, 0))


def test_any_number_of_failed_rivals_leaves_the_stored_write(start):
    model = Model(start()[0], 0, evictions=0)

    def put(stamp):
        for rank in range(RANKS):
            model.ask("HSET", write_key(model.key, stamp), rank, stamp)
        return model.script("put", stamp)[0]

    put(1)
    model.script("publish", 1)
    rivals = [n << 32 for n in range(1, 300)]
    assert [put(stamp) for stamp in rivals][:200] == [codes.STORED] * 200
    for stamp in rivals:
        model.script("abort", stamp)
    assert model.script("get") == (codes.HIT, 1)


def test_an_abort_that_overtakes_its_slices_leaves_the_stored_write(start):
    model = Model(start()[0], 0, evictions=0)

    def put(stamp, ranks):
        for rank in ranks:
            model.ask("HSET", write_key(model.key, stamp), rank, stamp)
        return model.script("put", stamp)[0]

    put(1, range(RANKS))
    model.script("publish", 1)
    model.script("abort", 2)
    assert put(2, range(RANKS)) == codes.CANCELLED
    assert model.script("get") == (codes.HIT, 1)
    assert model.ask("KEYS", "*") == [model.key]
