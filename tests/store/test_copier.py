"""What the copier carries, in which order, and what it refuses."""

from array import array
from contextlib import suppress
from math import inf
from random import Random

import pytest
from indexes import hand_over, held, revoke, run_of, store, walk
from msgspec import DecodeError, msgpack
from store.sides import CAPACITY_BYTES, STORE, FarEnd
from store.test_shelf import pair

from kvpact.keys.seconds import pair_of
from kvpact.net.links import ProtocolError
from kvpact.node.copy.pieces import Cargo
from kvpact.node.index.damage import SHUNNED_S
from kvpact.node.link.spare import LONGEST_GAP_S, SpareTurns
from kvpact.node.link.turns import Transfer, Turns
from kvpact.protocol.copies import AskOwed, Check, Copy, Parcel, Roster
from kvpact.protocol.keeping import Keeping, with_lead
from kvpact.protocol.messages import Job
from kvpact.protocol.revocations import HAS_PAIRS, erasure, quota, withdrawal
from kvpact.protocol.terms import Terms
from kvpact.protocol.version import OLDEST_LEVEL, TERMS_LEVEL

TENANT = b"t" * 12


def keepings(side, blocks, stamps):
    return side.index.keeper.keepings(blocks, array("Q", stamps))


def test_the_most_valuable_blocks_go_first():
    (giver, taker), rng = pair(), Random(0)
    chains = {name: run_of(rng, 3) for name in ("retained", "used", "old", "new")}
    for name, chain in chains.items():
        store(giver.index, chain, 100_000, terms=Terms(retain_s=60) if name == "retained" else None)
    walk(giver.index, chains["used"])
    order = {}
    for _ in range(400):
        giver.step(taker)
        order |= {name: None for name, chain in chains.items() if all(held(taker.index, chain))}
    assert list(order) == ["retained", "used", "new", "old"]


def test_a_copy_has_its_writes_terms_and_is_erased_and_expires_with_it():
    (giver, taker), rng = pair(), Random(0)
    erased, expiring = run_of(rng, 2), run_of(rng, 2)
    store(giver.index, erased, terms=Terms(TENANT))
    stamps = store(giver.index, expiring, terms=Terms(retain_s=50, expire_s=90), date_s=700)
    taker.date = giver.date = 10
    giver.give(taker)
    assert all(held(taker.index, erased))
    assert (
        keepings(taker, expiring, stamps)
        == [Keeping(with_lead(90), 50, 0, 700 + with_lead(90))] * 2
    )
    revoke(taker.index, erasure(TENANT, 1))
    taker.index.clock_s = 91
    assert not any(held(taker.index, erased + expiring))


@pytest.mark.parametrize("ahead_s", [5000, -5000])
@pytest.mark.parametrize("date_s", [700, inf], ids=["new", "of release 0.11"])
def test_a_copy_keeps_its_time_and_its_date_whatever_the_takers_timer_shows(date_s, ahead_s):
    """K545 and K583."""
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    giver.index.clock_s, giver.index.published.old_lead_s = 9000, 8300
    stamps = store(giver.index, blocks, terms=Terms(expire_s=10_000), date_s=date_s)
    giver.date, taker.date = 9010, 9010 + ahead_s
    giver.give(taker)
    assert keepings(taker, blocks, stamps) == [Keeping(18_990 + ahead_s, date_s=10_690)] * 2


@pytest.mark.parametrize("how", ["erased", "expired"])
def test_a_block_that_has_ended_does_not_return(how):
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    store(giver.index, blocks, terms=Terms(TENANT, expire_s=90))
    if how == "erased":
        revoke(taker.index, erasure(TENANT, 1))
    else:
        giver.date = giver.index.clock_s = 91
        giver.index.tidy()
    giver.give(taker)
    assert giver.giver.is_idle and not any(held(taker.index, blocks))


def test_a_node_that_cannot_keep_terms_gets_only_the_blocks_without():
    (giver, taker), rng = pair(), Random(0)
    taker.in_force = OLDEST_LEVEL
    all_terms = None, Terms(TENANT), None, Terms(expire_s=90), None
    blocks = [run_of(rng, 1)[0] for _ in all_terms]
    for block, terms in zip(blocks, all_terms, strict=True):
        giver.fill([block], store(giver.index, [block], 100, terms=terms))
    plain = giver.contents(blocks[::2])
    giver.give(taker)
    assert taker.contents(blocks) == plain
    assert held(giver.index, blocks) == list(map(bool, all_terms)) and not giver.giver.is_idle


def test_a_retention_that_is_renewed_while_its_block_is_on_the_way_follows_it():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    stamps = store(giver.index, blocks, terms=Terms(retain_s=50))
    while not giver.step(taker):
        pass
    giver.index.keeper.amend(blocks, array("Q", stamps), Keeping(retained_s=500))
    giver.give(taker)
    assert keepings(taker, blocks, stamps) == [Keeping(retained_s=500)] * 2 and giver.giver.is_idle


def test_the_room_of_a_parcel_that_is_revoked_half_way_is_not_reused_before_it_ends():
    (giver, taker), rng = pair(), Random(0)
    stamps = giver.store(blocks := run_of(rng, 1), CAPACITY_BYTES // 4)
    while not giver.step(taker):
        pass
    revoke(taker.index, withdrawal(stamps[0], 1))
    taker.store(others := run_of(rng, 3), CAPACITY_BYTES // 4)
    before = taker.contents(others)
    giver.give(taker)
    assert taker.contents(others + blocks) == before
    assert taker.index.snapshot().used_bytes == 3 * CAPACITY_BYTES // 4


def test_a_use_of_one_copy_counts_for_the_other_and_is_not_passed_back():
    (second, owner), rng = pair(), Random(0)
    used, unused = run_of(rng, 4), run_of(rng, 4)

    def talk():
        for _ in range(100):
            owner.step(second), second.step(owner)

    def uses(side):
        return [side.index.published.segments[chain[0]].sightings for chain in (used, unused)]

    for side in (second, owner):
        revoke(side.index, HAS_PAIRS)
    for chain in (used, unused):
        writes = list(zip(chain, owner.store(chain, 100), strict=True))
        owner.shelf.pair_up(writes, pair_of(STORE, is_placed=True))
    talk()
    before = uses(owner), uses(second)
    walk(owner.index, used)
    talk()
    assert [uses(owner), uses(second)] == [[first + 1, other] for first, other in before]


def test_a_copy_that_cannot_be_retained_leaves_its_block_short():
    """K485."""
    (second, owner), rng = pair(), Random(0)
    second.index.published.pins.reserved.most_bytes = 0
    revoke(owner.index, HAS_PAIRS)
    stamps = store(owner.index, blocks := run_of(rng, 4), terms=Terms(retain_s=500))
    owner.shelf.pair_up(list(zip(blocks, stamps, strict=True)), pair_of(STORE, is_placed=True))
    owner.give(second)
    assert all(held(second.index, blocks)) and owner.copying.short_blocks == 4
    second.index.published.pins.reserved.most_bytes = CAPACITY_BYTES
    owner.give(second)
    assert not owner.copying.short_blocks
    assert keepings(second, blocks, stamps) == keepings(owner, blocks, stamps)


def test_a_retained_block_stays_if_its_taker_has_meanwhile_got_a_copy_that_is_not():
    """K485."""
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    taker.index.published.pins.reserved.most_bytes = 0
    stamps = store(giver.index, blocks, terms=Terms(retain_s=500))
    check = taker.shelf.check

    def check_and_get_them(*arguments):
        outcome = check(*arguments)
        hand_over(taker.index, blocks, stamps)
        return outcome

    taker.shelf.check = check_and_get_them
    giver.give(taker)
    assert all(held(taker.index, blocks)) and all(held(giver.index, blocks))


@pytest.mark.parametrize("level", [OLDEST_LEVEL, TERMS_LEVEL])
def test_a_node_of_release_0_9_or_0_10_gets_no_block_and_the_giver_keeps_them(level):
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    taker.speaks = level
    giver.store(blocks, 100)
    giver.give(taker)
    assert all(held(giver.index, blocks)) and not any(held(taker.index, blocks))


def test_spare_turns_wait_for_the_replicas_but_not_for_ever():
    spare, granted = SpareTurns(reloads := Turns(8)), []
    size = 64 << 10

    def run(start_s, seconds):
        """On a link that moves one turn a millisecond. Returns the spare turns that it moved."""
        count = 0
        for now in [start_s + step / 1000 for step in range(1000 * seconds)]:
            if granted:
                turns, turn = granted.pop(0)
                turns.ended(turn, now)
                count += turns is spare
            reloads.advance(now)
            spare.advance(now)
        return count

    for turns in (spare, reloads):
        transfer = Transfer(10_000, size, 1, lambda turn, t=turns: granted.append((t, turn)), None)
        assert turns.add(transfer, Job(b"j" * 16, 10_000 * size, inf), 0)
    assert run(0, 1) == pytest.approx(1 / LONGEST_GAP_S, abs=1)
    reloads.remove(transfer, 1)
    assert run(1, 1) > 950


@pytest.mark.parametrize("seed", range(10))
def test_the_parts_of_a_cargo_add_up_to_it(seed):
    rng = Random(seed)
    extents = [(100 * n, rng.randint(1, 20)) for n in range(rng.randint(1, 9))]
    whole = [at for start, size in extents for at in range(start, start + size)]
    start, stop = sorted(rng.sample(range(len(whole) + 1), 2))
    part = Cargo(extents).part(start, stop - start)
    assert [at for first, size in part for at in range(first, first + size)] == whole[start:stop]


@pytest.mark.parametrize("seed", range(4))
def test_a_damaged_request_costs_no_more_than_its_link(seed):
    (giver, taker), rng = pair(), Random(seed)
    stamps = store(giver.index, blocks := run_of(rng, 2), 900, terms=Terms(TENANT, retain_s=9))
    writes, packed = list(zip(blocks, stamps, strict=True)), array("Q", stamps).tobytes()
    requests = [
        Parcel(1, b"", giver.shelf.lend(writes, 9000).pieces, True),
        Check(1, b"", giver.shelf.describe(writes)[1], True),
        Copy(1, b"".join(blocks), packed, "a:1"),
        Roster(0, ["a:1", "b:1"], 1),
        AskOwed(1, "a:1", bytes(16), 1),
    ]
    for request in rng.choices(requests, [5, 3, 1, 1, 1], k=1500):
        message, link = bytearray(msgpack.encode(request)), FarEnd(taker)
        for _ in range(rng.randint(1, 3)):
            message[rng.randrange(len(message))] = rng.choice([0, 1, 2, 127, rng.randrange(256)])
        with suppress(DecodeError, UnicodeDecodeError, ProtocolError):
            damaged = msgpack.decode(message, type=type(request))
            taker.copying.answer(link, rng.choice([STORE, bytes(16)]), damaged)
        taker.copying.receiver.forget(link)
    taker.give(giver, 20)
    assert taker.copying.receiver.is_idle and not taker.index.snapshot().used_bytes


def test_a_damaged_write_is_taken_back_only_once_its_reader_can_have_tried_the_other_copy():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    taker.index.published.damage.note(store(giver.index, blocks)[1], taker.date)
    giver.give(taker)
    assert held(taker.index, blocks) == [True, False]
    taker.date = giver.date = SHUNNED_S
    giver.give(taker)
    assert all(held(taker.index, blocks))


def test_a_block_that_is_larger_than_the_takers_part_of_its_quota_holds_up_no_drain():
    """K785."""
    (giver, taker), blocks = pair(), run_of(Random(0), 1)
    store(giver.index, blocks, 4096, terms=Terms(TENANT))
    revoke(taker.index, quota(TENANT, 1, 2048))
    taker.give(giver)
    giver.give(taker)
    assert giver.giver.is_idle
