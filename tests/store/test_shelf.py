"""Blocks that pass from one real index to another, by the shipped giver and taker."""

from array import array
from random import Random

import pytest
from indexes import (
    complete,
    drop,
    held,
    part_of,
    retire,
    revoke,
    run_of,
    served,
    stamps_of,
    walk,
)
from msgspec import structs
from store.sides import CAPACITY_BYTES, PIECE_BYTES, STORE, Side, giving_all_to

from kvpact.net.links import ProtocolError
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload
from kvpact.protocol.revocations import withdrawal
from kvpact.timing import EXPIRY_S


def pair(**options):
    giver, taker = Side("a"), Side("b", **options)
    for side in (giver, taker):
        side.follow(giving_all_to("b"))
    return giver, taker


@pytest.mark.parametrize("size", [1, 5000, PIECE_BYTES, 2 * PIECE_BYTES + 7])
def test_blocks_keep_their_bytes_stamps_and_fork_points_through_a_restart(size):
    (giver, taker), rng = pair(), Random(0)
    chain = run_of(rng, min(300, CAPACITY_BYTES // size // 2))
    giver.store(chain, size)
    for _ in range(2):
        walk(giver.index, chain[:2] + run_of(rng, 1))
    if size == 1:  # so its records are still unread
        giver = Side("a", giver.disk)
        giver.follow(taker.ranges.map)
    before = Side("a", giver.disk.copy()).contents(chain) if size == 1 else giver.contents(chain)
    giver.give(taker)
    assert taker.contents(chain) == before and len(before) == len(chain)
    assert giver.giver.is_idle and not giver.index.snapshot().blocks
    again = taker.disk.open(CAPACITY_BYTES)
    assert served(again, chain) == served(taker.index, chain)
    assert walk(again, chain).forks == [2]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(30))
def test_every_write_outlasts_a_handover_while_the_taker_writes_and_either_is_killed(seed):
    (giver, taker), rng = pair(), Random(seed)
    writes, blocks = [], [block for _ in range(12) for block in run_of(rng, 2)]
    for at in range(0, len(blocks), 2):
        some = blocks[at : at + 2]
        writes += zip(some, giver.store(some, rng.choice([100, 100, PIECE_BYTES + 1])), strict=True)
    old, stamps, in_doubt = giver.contents(blocks), [stamp for _, stamp in writes], []
    writes.append((blocks[0], *taker.store(blocks[:1], 1)))

    def check():
        indexes = [side.disk.copy().open(CAPACITY_BYTES) for side in (giver, taker)]
        found = [held(index, *map(list, zip(*writes, strict=True))) for index in indexes]
        assert all(map(any, zip(*found, strict=True)))

    giver.disk.watch = taker.disk.watch = check
    while not giver.giver.is_idle:
        giver.step(taker)
        block, fate = rng.choice(blocks), rng.choice(["stored", "failed", "in doubt"])
        tag, verdict = complete(taker.index, [block])
        if verdict[0] == codes.STORED and fate == "stored":
            taker.index.settle(tag, verdict)
            writes.append((block, *stamps_of(tag, 1)))
        elif fate != "in doubt" or verdict[0] != codes.STORED:
            in_doubt.append(tag)
        if in_doubt and rng.random() < 0.5:
            taker.index.settle(in_doubt.pop(0), codes.whole(codes.CANCELLED))
    assert all(held(taker.index, [block], [stamp])[0] for block, stamp in writes)
    assert taker.contents(blocks, stamps) == old

    giver.disk.watch = taker.disk.watch = lambda: None
    taker.index.expire(2 * EXPIRY_S)
    retire(taker.index, b"g" * 16)
    for stats in (giver.index.snapshot(), taker.index.snapshot()):
        assert stats.used_bytes == stats.staged_writes == 0


def test_blocks_of_many_ranges_stay_with_their_offload():
    """A segment for each would use up the taker's memory, and so evict them."""
    (giver, taker), rng = pair(), Random(0)
    for _ in range(8):
        giver.store([rng.randbytes(16) for _ in range(200)], 1)
    giver.give(taker)
    assert taker.index.snapshot().blocks == 1600
    assert taker.index.published.policy.held_segments <= 16


def test_a_confirmation_that_comes_after_the_range_has_been_back_deletes_nothing():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    giver.store(blocks, 10)
    while not giver.step(taker):
        pass
    for side in (giver, taker):
        side.follow(giving_all_to("a", after=5))
    taker.give(giver)
    assert not any(held(taker.index, blocks))
    giver.follow(giving_all_to("b", after=6))
    giver.step(taker)
    assert all(held(giver.index, blocks))


def test_two_nodes_that_each_take_the_other_for_the_owner_delete_nothing():
    (one, other), blocks = pair(), run_of(Random(0), 2)
    one.store(blocks, 10)
    while not one.step(other):
        pass
    other.follow(giving_all_to("a", after=5))
    other.give(one)
    assert all(held(other.index, blocks))


def test_a_giver_takes_writes_until_the_new_owner_has_the_map():
    giver, taker, blocks = Side("a"), Side("b"), run_of(Random(0), 2)
    for side in (giver, taker):
        side.follow(giving_all_to("a"))
    giver.follow(later := giving_all_to("b", after=5))
    giver.give(taker)
    assert not giver.ranges.elsewhere(blocks) and not giver.giver.report().clean_at
    taker.follow(later)
    giver.give(taker)
    assert giver.ranges.elsewhere(blocks) == set(blocks)
    assert giver.giver.report().clean_at == later.version


@pytest.mark.parametrize("is_late", [False, True])
def test_a_write_that_awaits_its_verdict_follows_once_it_has_one(is_late):
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    tag, verdict = complete(giver.index, blocks)
    giver.give(taker)
    assert not giver.giver.report().clean_at
    if is_late:  # so the map need not wait for it
        giver.index.expire(2 * EXPIRY_S)
        giver.give(taker)
        assert giver.giver.report().clean_at
    assert set(verdict) == {codes.STORED}
    giver.index.settle(tag, verdict)
    giver.give(taker)
    assert all(held(taker.index, blocks)) and giver.giver.report().clean_at


def orphaned(side, blocks, size=1):
    """A complete write whose writer has long been silent. Returns its tag and its stamps."""
    tag, _ = complete(side.index, blocks, size)
    side.index.expire(2 * EXPIRY_S)
    side.fill(blocks, stamps := stamps_of(tag, len(blocks)))
    return tag, stamps


@pytest.mark.parametrize("size", [1, 5000, 2 * PIECE_BYTES + 7])
def test_a_write_whose_verdict_never_comes_stays_readable_for_its_exact_key_alone(size):
    (giver, taker), blocks = pair(), run_of(Random(0), min(300, CAPACITY_BYTES // size // 2))
    _, stamps = orphaned(giver, blocks, size)
    giver.give(taker)
    assert giver.giver.report().clean_at
    assert taker.contents(blocks, stamps) == giver.contents(blocks, stamps)
    for index in (taker.index, taker.disk.copy().open(CAPACITY_BYTES)):
        assert all(held(index, blocks, stamps)) and not any(held(index, blocks))
    assert not any(giver.step(taker) for _ in range(50))


@pytest.mark.parametrize("told", ["giver", "taker", "restarted taker", "both"])
def test_a_late_verdict_counts_at_either_node(told):
    (giver, taker), blocks = pair(), run_of(Random(0), 300)
    tag, stamps = orphaned(giver, blocks)
    giver.give(taker)
    if told == "restarted taker":
        taker = Side("b", taker.disk)
    for side in {"giver": [giver], "both": [giver, taker]}.get(told, [taker]):
        side.index.settle(tag, bytes([codes.STORED, codes.CANCELLED] * 150))
    giver.give(taker)
    assert held(taker.index, blocks) == [True, False] * 150
    assert all(held(taker.index, blocks[::2], stamps[::2]))
    taker.index.settle(tag, bytes([codes.STORED, codes.CANCELLED] * 150))
    assert taker.index.snapshot().used_bytes == 150 * GRAIN_BYTES


def test_a_verdict_that_comes_while_its_write_is_on_the_way_in_doubt_is_not_lost():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    tag, _ = orphaned(giver, blocks)
    while not giver.step(taker):
        pass
    giver.index.settle(tag, bytes([codes.STORED] * 2))
    giver.give(taker)
    assert all(held(taker.index, blocks))


def test_a_write_in_doubt_follows_each_move_of_its_range():
    (one, other), blocks = pair(), run_of(Random(0), 2)
    _, stamps = orphaned(one, blocks)
    one.give(other)
    for version, giver, taker in [(5, other, Side("a")), (6, one, Side("b"))]:
        for side in (one, other, taker):
            side.follow(giving_all_to("a" if giver is other else "b", after=version))
        giver.give(taker)
        assert all(held(taker.index, blocks, stamps)) and giver.giver.is_idle


def test_writes_in_doubt_leave_alone_what_their_offload_has_at_the_taker():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    offload = Offload(b"t" * 16, b"g" * 16, 2, 1, 1)
    for at, index in enumerate((giver.index, taker.index)):
        arrival = index.stage(index.begin(offload, 0), [at], [blocks[at]], part_of(0), 0)
        index.staged(arrival, array("Q", [0]))
    giver.index.expire(2 * EXPIRY_S)
    giver.give(taker)
    assert taker.index.unsettled() == {blocks[1]}
    taker.index.settle(offload.tag, bytes([codes.STORED] * 2))
    assert all(held(taker.index, blocks))


def test_a_write_in_doubt_that_was_handed_over_holds_up_no_writer_and_can_be_revoked():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    _, stamps = orphaned(giver, blocks)
    giver.give(taker)
    taker.store(blocks[:1], 1)
    assert all(held(taker.index, blocks, stamps))
    revoke(taker.index, withdrawal(stamps[0], 2))
    assert not any(held(taker.index, blocks, stamps))
    assert taker.index.snapshot().used_bytes == GRAIN_BYTES


@pytest.mark.parametrize("positions", [[0], [0, 0], [0, 2]])
def test_writes_in_doubt_need_a_position_each(positions):
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    piece = giver.piece(zip(blocks, orphaned(giver, blocks)[1], strict=True))
    piece.unsettled.positions = array("H", positions).tobytes()
    with pytest.raises(ProtocolError):
        taker.hear_of(piece)


def test_a_node_that_is_drained_before_any_map_has_it_gives_its_blocks():
    """K450. It may have taken writes for the node that had its address."""
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    later = giving_all_to("a", after=5)
    for side in (giver, taker):
        side.follow(structs.replace(later, members=later.members[1:], drained=later.members[:1]))
    giver.store(blocks, 10)
    giver.give(taker)
    assert all(held(taker.index, blocks))


def test_a_node_names_the_ranges_that_no_map_has_listed_it_for():
    (giver, taker), blocks = pair(), run_of(Random(0), 2, place=(7).to_bytes(4, "little"))
    giver.store(blocks, 10)
    taker.follow(giving_all_to("b", after=5))  # so that it takes none
    giver.give(taker)
    assert giver.giver.report().strays == (7,)


@pytest.mark.parametrize("how", ["retired", "withdrawn"])
def test_a_block_that_the_taker_knows_to_be_revoked_is_dropped_by_both(how):
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    stamps = giver.store(blocks, 10)
    if how == "retired":
        retire(taker.index, b"g" * 16)
    else:
        revoke(taker.index, withdrawal(stamps[0], 2))
    giver.give(taker)
    assert giver.giver.is_idle and not any(held(giver.index, blocks) + held(taker.index, blocks))


def test_a_block_that_could_never_fit_stays_with_its_giver():
    (giver, taker), blocks = pair(capacity_bytes=PIECE_BYTES), run_of(Random(0), 1)
    giver.store(blocks, 2 * PIECE_BYTES)
    giver.give(taker)
    assert all(held(giver.index, blocks)) and not giver.giver.is_idle


def test_a_long_block_that_the_giver_loses_half_way_arrives_whole():
    (giver, taker), blocks = pair(), run_of(Random(0), 1)
    giver.store(blocks, 3 * PIECE_BYTES)
    whole = giver.contents(blocks)
    while not giver.step(taker):
        pass
    drop(giver.index, blocks)
    giver.store(others := run_of(Random(1), 4), 3 * PIECE_BYTES)
    drop(giver.index, others)
    giver.give(taker)
    assert taker.contents(blocks) == whole and not giver.index.snapshot().used_bytes


def test_a_long_block_whose_link_breaks_half_way_leaves_nothing():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    giver.store(blocks, 3 * PIECE_BYTES)
    rest = giver.contents(blocks[1:])
    while not giver.step(taker):
        pass
    drop(giver.index, blocks[:1])
    giver.copying.copier.sender(STORE, "b:1").close()
    giver.give(taker)
    assert taker.contents(blocks) == rest
    assert taker.index.snapshot().used_bytes == 3 * PIECE_BYTES


@pytest.mark.parametrize("field", ["ids", "stamps", "sums", "forks"])
def test_a_piece_that_does_not_add_up_is_refused(field):
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    piece = giver.piece(zip(blocks, giver.store(blocks, 10), strict=True))
    with pytest.raises(ProtocolError):
        taker.hear_of(structs.replace(piece, **{field: getattr(piece, field)[1:]}))
