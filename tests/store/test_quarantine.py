"""Which writes a node withholds while its log is not whole, and what it keeps of that."""

from array import array
from random import Random
from unittest.mock import Mock

import pytest
from indexes import complete, drop, hand_over, run_of, stamps_of
from store.sides import STORE, Side, giving_all_to

from kvpact.node.index.hiding import SHOW_ALL, Hiding
from kvpact.node.index.index import Index
from kvpact.node.quarantine import withholding
from kvpact.node.quarantine.seal import Seal, SealInMemory
from kvpact.node.quarantine.withholding import Quarantine
from kvpact.protocol.revocations import Log
from kvpact.protocol.version import ENDS_LEVEL

OTHER_STORE, NODE, TOKEN = b"o" * 16, b"n" * 16, b"t" * 16


def with_old(seal):
    seal.begin(TOKEN, has_old=True)
    return seal


def doubting(name, date=0.0):
    """The giver, `a`, has had files. The taker has begun empty."""
    side = Side(name)
    side.date = date
    side.quarantine.resume(1.0, with_old(Seal()) if name == "a" else Seal())
    return side


def store_new(side, blocks):
    side.quarantine.note_new(STORE, stamps := side.store(blocks, 1))
    return stamps


def shown(index, quarantine, blocks):
    """The stamp of the write that a reader gets of each, or 0."""
    hiding = Hiding(Mock(return_value=False), is_withheld=lambda s: quarantine.withholds(STORE, s))
    return list(index.look_up(blocks, index.order, None, hiding)[1])


def hand_all_over(giver, taker):
    for side in (giver, taker):
        side.follow(giving_all_to("b"))
    giver.give(taker)
    assert not giver.index.snapshot().blocks


@pytest.mark.parametrize("takers_date", [-5000.0, 0.0, 5000.0])
def test_a_copy_is_as_old_as_its_giver_says_whatever_the_timers(takers_date):
    """K1154 and K1202."""
    giver, taker, rng = doubting("a"), doubting("b", takers_date), Random(0)
    old, new = run_of(rng, 5), run_of(rng, 5)
    old_stamps, new_stamps = giver.store(old, 1), store_new(giver, new)
    own_stamps = store_new(taker, own := run_of(rng, 2))
    hand_all_over(giver, taker)
    assert shown(taker.index, taker.quarantine, old + new) == [0] * 5 + new_stamps
    assert shown(taker.index, taker.quarantine, own) == own_stamps
    taker.quarantine.vouch(STORE)
    assert shown(taker.index, taker.quarantine, old + new) == old_stamps + new_stamps


def test_all_that_a_whole_node_gives_is_served():
    giver, taker, blocks = Side("a"), doubting("b"), run_of(Random(0), 5)
    stamps = giver.store(blocks, 1)
    hand_all_over(giver, taker)
    assert shown(taker.index, taker.quarantine, blocks) == stamps
    assert not taker.quarantine.may_withhold(STORE)


def test_to_a_node_of_the_last_release_a_withheld_write_is_older_than_its_start():
    giver, taker, blocks = doubting("a"), Side("b"), run_of(Random(0), 1)
    taker.speaks = ENDS_LEVEL
    giver.store(blocks, 1)
    hand_all_over(giver, taker)
    ((_, segment, _, _),) = taker.index.published.stretches(blocks)
    assert segment.origin.written_s < taker.date - 300 * 86400


def test_an_old_write_hides_no_new_one_that_has_an_earlier_time():
    """K1201. The timer has gone back to its last note."""
    index, blocks = Index(1 << 20), run_of(Random(0), 2)
    (quarantine := Quarantine(Log())).resume(1.0, with_old(Seal()))
    old, new = [1 << 62, (1 << 62) + 1], [5 << 60, (5 << 60) + 1]
    hand_over(index, blocks, old, written_s=60.0)
    hand_over(index, blocks, new, written_s=1.0)
    quarantine.note_new(STORE, new)
    assert list(index.look_up(blocks, index.order, None, SHOW_ALL)[1]) == old
    assert shown(index, quarantine, blocks) == new


@pytest.mark.parametrize("seed", range(5))
def test_marks_are_forgotten_with_their_blocks_and_no_sooner(seed, monkeypatch, tmp_path):
    """K1187."""
    monkeypatch.setattr(withholding, "SPARE_MARKS", 8)
    side, rng, steps = Side("a"), Random(seed), iter(())
    quarantine, seal = side.quarantine, with_old(SealInMemory(NODE, tmp_path))
    quarantine.resume(1.0, seal)
    old = side.store(run_of(rng, 3), 1)
    kept, passing = store_new(side, run_of(rng, 3)), []
    for number in range(2000):
        if number % 400 == 1:  # whose verdict never comes
            tag, _ = complete(side.index, run_of(rng, 2))
            quarantine.note_new(STORE, stamps_of(tag, 2))
            kept += stamps_of(tag, 2)
        passing.append((blocks := run_of(rng, 2), store_new(side, blocks)))
        if len(passing) > 10:
            drop(side.index, passing.pop(rng.randrange(10))[0])
        if quarantine.has_too_many_marks:
            steps = quarantine.forget_gone(side.shelf.all_stamps())
        next(steps, None)
        held = kept + [stamp for _, stamps in passing for stamp in stamps]
        assert quarantine.serves(STORE, held) and not quarantine.serves(STORE, old[:1])
    assert next(tmp_path.iterdir()).stat().st_size < 4000
    seal.close()
    (restarted := Quarantine(Log())).resume(1.0, seal := SealInMemory(NODE, tmp_path))
    seal.close()
    assert restarted.serves(STORE, held) and not restarted.serves(STORE, old[:1])


def test_a_seal_that_is_cut_anywhere_only_withholds_more(tmp_path):
    (first := Quarantine(Log())).resume(1.0, seal := with_old(SealInMemory(NODE, tmp_path)))
    first.vouch(OTHER_STORE)
    new, old = [n << 32 for n in range(1, 6)], [0, 7 << 32]
    for some in (new[:2], new[2:]):
        first.note_new(STORE, array("Q", some))
    seal.close()
    data, counts = (path := next(tmp_path.iterdir())).read_bytes(), []
    for length in range(25, len(data) + 1):
        path.write_bytes(data[:length])
        for _ in range(2):  # and what it adds then is read by the next
            (next_one := Quarantine(Log())).resume(1.0, seal := SealInMemory(NODE, tmp_path))
            has_added = next_one.serves(STORE, [9 << 32])
            next_one.note_new(STORE, [9 << 32])
            seal.close()
        assert has_added and not next_one.is_whole(STORE)
        assert not any(next_one.serves(STORE, [stamp]) for stamp in old)
        counts.append(sum(next_one.serves(STORE, [stamp]) for stamp in new))
    assert counts == sorted(counts) and counts[-1] == len(new) and next_one.is_whole(OTHER_STORE)


def test_a_seal_is_of_one_running_node(tmp_path):
    seal = with_old(SealInMemory(NODE, tmp_path))
    with pytest.raises(BlockingIOError):
        SealInMemory(NODE, tmp_path)
    seal.close()


def test_a_write_is_new_only_for_the_store_that_brought_it():
    (quarantine := Quarantine(Log())).resume(1.0, with_old(Seal()))
    quarantine.note_new(STORE, [1 << 62])
    quarantine.vouch(STORE)
    assert not quarantine.serves(OTHER_STORE, [1 << 62])
