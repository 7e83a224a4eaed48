"""Moves, wipes and copying get only the time of a drive that the replicas' blocks leave."""

from random import Random

import pytest
from disk.test_moves import DISK_BLOCKS, DISK_BYTES, fill, lost
from disk.tiers import SIZE, Rig, SlowRig
from indexes import run_of
from store.sides import Side, giving_all_to

from kvpact.node.disk.budget import Allowance
from kvpact.protocol.revocations import retirement
from kvpact.protocol.terms import Terms

BLOCKS_A_S = 200  # that the drive writes
RATE = BLOCKS_A_S * 4608
RETAINED = Terms(retain_s=3600)


class Load:
    """A replica's offloads, at a share of what the drive writes."""

    def __init__(self, rig, share, terms=None):
        self.chains, self.longest_s = [], 0.0  # that a block has not been safe for
        self._rig, self._gap_s, self._terms = rig, 2 / (share * BLOCKS_A_S), terms
        self._rng, self._next_s, self._unsafe = Random(share), rig.now, []

    def turn(self):
        rig = self._rig
        while rig.now >= self._next_s:
            self._next_s += self._gap_s
            self.chains.append(chain := run_of(self._rng, 2))
            self._unsafe.append((rig.now, rig.store(chain, settle=False, terms=self._terms)))
        while self._unsafe and rig.is_safe(self._unsafe[0][1]):
            del self._unsafe[0]
        self.longest_s = max(self.longest_s, rig.now - self._unsafe[0][0] if self._unsafe else 0)


def run(rig, loads, for_s, each_tick=lambda: None, rate=RATE):
    rig.rate, end_s = rate, rig.now + for_s
    while rig.now < end_s:
        each_tick()
        for load in loads:
            load.turn()
        rig.tick()


def drain(giver, taker):
    """Returns what to call at each tick."""
    a, b = Side("a", rig=giver), Side("b", rig=taker)
    for side in a, b:
        side.follow(giving_all_to("b"))

    def step():
        a.step(b)
        giver.settle(taker.tick_s)

    return step


@pytest.mark.parametrize("terms", [None, RETAINED], ids=["plain", "retained"])
def test_a_drain_keeps_no_new_block_off_the_drive(terms):
    """K1190 and K1191."""
    giver, taker = Rig(2048, 2 * DISK_BYTES), SlowRig(256, 2 * DISK_BYTES)
    moved = fill(giver, Random(0), 700, terms=terms)
    taker.settle(giver.now - taker.now)
    loads = Load(taker, 0.6), Load(taker, 0.04, Terms(b"t" * 12, retain_s=3600))
    run(taker, loads, 7, drain(giver, taker))
    assert max(load.longest_s for load in loads) < 2
    assert not lost([taker], loads[0].chains + loads[1].chains)
    assert not lost([giver, taker], [[block] for chain in moved for block in chain])
    assert 200 < taker.stats.copied_in_bytes / SIZE < 600, "the move must last, and get on"


@pytest.mark.parametrize("allowance", [Allowance(), Allowance(1)], ids=["slow", "no budget"])
def test_a_move_gets_on_among_offloads_that_evict_and_evicts_nothing_itself(allowance, monkeypatch):
    """K1188 and K1190."""
    giver, taker = Rig(2048, 2 * DISK_BYTES), SlowRig(256, 4 * DISK_BYTES, allowance)
    fill(giver, Random(0), 1000)
    load, published, step = Load(taker, 2), taker.published, drain(giver, taker)
    run(taker, [load], 2)
    remove, evicted = published.remove, []

    def watched_step():
        with monkeypatch.context() as patch:
            patch.setattr(published, "remove", lambda s, *a: (evicted.append(s), remove(s, *a)))
            step()

    run(taker, [load], 8, watched_step)
    assert len(evicted) > 20 and all(segment.on_disk for segment in evicted)
    assert taker.stats.copied_in_bytes / SIZE > 8 * BLOCKS_A_S / 32


@pytest.mark.parametrize("share", [0.75, 2])
def test_a_wipe_gets_what_is_left_and_a_small_share(share):
    """K1190."""
    rig = SlowRig(4096, 2 * DISK_BYTES)
    fill(rig, Random(0), DISK_BLOCKS, generation=b"o" * 16)
    rig.index.revoke([retirement(b"o" * 16)])
    run(rig, [load := Load(rig, share)], 10 / share)
    assert rig.tier.wipe_progress > 512 << 10 and not rig.tier.wiped
    assert share > 1 or load.longest_s < 4


def test_a_wipe_does_not_make_a_drive_with_slow_calls_seem_hung():
    """K1249."""
    rig, rng, troubles = SlowRig(256, 4 * DISK_BYTES), Random(0), set()
    for _ in range(200):
        rig.store(run_of(rng, 1), generation=b"o" * 16)
        rig.store(run_of(rng, 1))
    rig.rest(2)
    rig.index.revoke([retirement(b"o" * 16)])
    rig.call_s = 0.01
    run(rig, [], 30, lambda: troubles.add(rig.tier.trouble), rate=1e9)
    assert rig.tier.wiped and troubles == {""}


@pytest.mark.parametrize("others", [0, 1, 2], ids=["all", "half", "a third"])
def test_no_new_block_waits_for_a_stretch_of_retained_ones(others):
    """K1191."""
    rig, rng, kept = SlowRig(512, DISK_BYTES), Random(0), []
    for at in range(int(0.18 * DISK_BLOCKS / 2)):
        rig.store(chain := run_of(rng, 2), terms=RETAINED)
        kept.append(chain)
        for _ in range(others):
            rig.store(run_of(rng, 2))
        if at % 16 == 0:
            rig.rest(2)
    while rig.stats.disk_used_bytes < 0.85 * DISK_BYTES:
        fill(rig, rng, 32)
    run(rig, [load := Load(rig, 0.15)], 36)
    assert rig.tier.bays[0].index.evicted > 0.3 * DISK_BLOCKS and load.longest_s < 2
    rig.restart()
    assert not lost([rig], kept)


def test_no_new_block_waits_for_a_stretch_without_holes_after_a_move():
    """K1191."""
    rng, giver, taker = Random(0), Rig(2048, DISK_BYTES), SlowRig(256, DISK_BYTES)
    chains = fill(taker, rng, 0.5 * DISK_BLOCKS)
    fill(taker, rng, 0.44 * DISK_BLOCKS, terms=Terms(expire_s=100))
    chains += fill(giver, rng, 0.1 * DISK_BLOCKS)
    for rig in giver, taker:
        rig.settle(200 - rig.now)
    run(taker, [load := Load(taker, 0.1)], 10, drain(giver, taker))
    assert load.longest_s < 2 and not lost([taker], chains + load.chains)


def test_the_renewal_of_blocks_that_the_ring_passes_over_outlasts_its_rounds():
    rig, rng, writes = Rig(512, DISK_BYTES), Random(0), {}
    for _ in range(32):
        writes |= rig.store(run_of(rng, 4), terms=Terms(retain_s=1000))
    rig.rest()
    rig.renew(writes, 5000)
    for _ in range(3):
        fill(rig, rng, 0.8 * DISK_BLOCKS)
        rig.restart()
        assert rig.retained_s(writes) == [5000] * len(writes)
