"""Two nodes with small, crowded drives store, renew, restart and swap blocks in a random order.
No retention is lost, no write fails, and a move loses nothing while there is room."""

from random import Random

import pytest
from disk.test_moves import move
from disk.tiers import Rig
from indexes import run_of
from open_bugs import open_bug, promised
from store.sides import VOLUMES

from kvpact.cluster.map.shares import first_map
from kvpact.node.disk import bay, writer
from kvpact.protocol.terms import Terms


class Nodes:
    def __init__(self, rng):
        self.rng, self.drive_bytes = rng, rng.choice([4, 8]) << 20
        self.rigs = [Rig(512, self.drive_bytes, drives=rng.choice([1, 1, 2])) for _ in "ab"]
        self.sizes = rng.choice([[4000], [4000, 700], [16000], [4000, 16000, 30000]])
        self.offloads, self.expiring, self.promised_s = [], set(), {}

    def fill(self, rig):
        rng = self.rng
        retained, expiring = rng.choice([0, 0.03, 0.3, 0.55, 1]), rng.choice([0, 0, 0.3, 1])
        burst = rng.choice([1, 8, 30])
        for at in range(rng.choice([10, 60, 150])):
            terms = None
            if rng.random() < retained:
                tenant = bytes([65 + rng.randrange(3)]) * 12
                terms = Terms(tenant, retain_s=rng.choice([300, 1e5]))
            elif rng.random() < expiring:
                terms = Terms(expire_s=200)
            chain, size = run_of(rng, rng.randint(1, 3)), rng.choice(self.sizes)
            self.offloads.append(writes := rig.store(chain, size, not at % burst, terms=terms))
            self._note_promises(rig, writes)
            self.expiring.update(writes.items() if terms and terms.expire_s else ())
            if not at % 30:
                rig.rest(1)

    def renew(self, rig):
        rng = self.rng
        for writes in rng.sample(self.offloads, min(len(self.offloads), rng.choice([5, 100]))):
            if writes and self.expiring.isdisjoint(writes.items()):
                rig.renew(writes, int(rig.now) + rng.choice([500, 200_000]))
                rig.rest(0.5 * (rng.random() < 0.2))
                self._note_promises(rig, writes)

    def swap(self, step):
        self._rest(12)
        self.catch_up()
        bays = [each for rig in self.rigs for each in rig.tier.bays]
        used_bytes = sum(each.ring.used_bytes - each.index.hole_bytes for each in bays)
        has_room = used_bytes <= 1.3 * self.drive_bytes * min(len(r.devices) for r in self.rigs)
        if sum(rig.stats.disk_retained_bytes for rig in self.rigs) <= 0.38 * self.drive_bytes:
            writes = [write for each in self.offloads for write in each.items()]
            before = set(filter(self._has, writes)) - self.expiring
            move(self.rigs, first_map(VOLUMES, Random(step)))
            self._rest(3)
            promised(not has_room or all(map(self._has, before)))

    def catch_up(self):
        now = max(rig.now for rig in self.rigs)
        for rig in self.rigs:
            rig.settle(now - rig.now)

    def check(self):
        for (block, stamp), until_s in self.promised_s.items():
            if until_s > self.rigs[0].now + 30:
                kept_s = max(rig.retained_s({block: stamp})[0] or 0 for rig in self.rigs)
                assert kept_s >= until_s - 3
        assert not any(rig.stats.disk_errors or rig.stats.disk_damaged for rig in self.rigs)

    def _note_promises(self, rig, writes):
        for write, until_s in zip(writes.items(), rig.retained_s(writes), strict=True):
            self.promised_s[write] = max(until_s or 0, self.promised_s.get(write, 0))

    def _rest(self, for_s):
        for rig in self.rigs:
            rig.rest(for_s)

    def _has(self, write):
        return any(rig.has([write[0]], [write[1]])[0] for rig in self.rigs)


@pytest.mark.parametrize(
    "seed",
    [
        *(3, 17, 51, 54, 110, 119, 223, 232, 275, 850, 1063, 1121, 1143),
        *[pytest.param(seed, marks=open_bug("K1320")) for seed in (242, 405)],
    ],
)
def test_whatever_the_order_nothing_that_has_room_is_lost(seed, monkeypatch):
    """Each of these seeds has found a bug."""
    rng = Random(seed)
    monkeypatch.setattr(writer, "BATCH_BYTES", rng.choice([8 << 10, 32 << 10, 32 << 20]))
    monkeypatch.setattr(bay, "LOT_BYTES", max(writer.BATCH_BYTES * 3 // 2, 48 << 10))
    nodes = Nodes(rng)
    for step in range(30):
        rig, choice = rng.choice(nodes.rigs), rng.random()
        if choice < 0.55:
            nodes.fill(rig)
        elif choice < 0.7:
            nodes.renew(rig)
        elif choice < 0.8:
            rig.rest(12)
            rig.settle(400)
        elif choice < 0.9:
            rig.rest(25)
            rig.restart()
        else:
            nodes.swap(step)
        nodes.catch_up()
        nodes.check()
