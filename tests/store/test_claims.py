"""Which of several writes of a block is stored."""

from array import array
from math import inf

import pytest
from indexes import BLOCKS, complete, hand_over, part_of, served, store

from kvpact.node.index.index import Index
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload
from kvpact.protocol.stamps import first_stamp
from kvpact.timing import PEER_TIMEOUT_S, QUIET_S


@pytest.mark.parametrize("is_held", [False, True])
def test_a_claim_waits_for_no_write_of_a_held_block_and_for_no_orphan(is_held):
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]

    def claim(tag, now):
        staging = index.begin(Offload(bytes([tag]) * 16, b"g" * 16, 1, 1, GRAIN_BYTES), now)
        return index.claim(staging, [0], blocks, now)[0][0]

    complete(index, blocks)
    if is_held:
        hand_over(index, blocks, [1])
    assert claim(3, 0.1) == (codes.HIT if is_held else codes.RIVAL_WRITE)
    assert claim(4, 8) == (codes.HIT if is_held else codes.STAGED)


def test_no_claim_overtakes_a_live_write_that_may_have_been_reported_stored():
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]
    tag, verdict = complete(index, blocks)
    for now in [step / 10 for step in range(300)]:
        index.hold(tag, now)
        for first_byte in (b"\0", b"\xff"):
            rival = Offload(first_byte * 15 + bytes([int(now)]), b"g" * 16, 1, 1, 1)
            assert index.claim(index.begin(rival, now), [0], blocks, now)[0][0] == codes.RIVAL_WRITE
    index.settle(tag, verdict)
    assert served(index, blocks)[blocks[0]][0] == first_stamp(tag)


def asking(index, number, blocks):
    """The result claims the blocks, and gives a code for each, or None while it must wait."""
    offload, positions = Offload(bytes([number]) * 16, b"g" * 16, len(blocks), 1, 1), [0, 1, 2]

    def claim(now, patient_until_s=inf):
        staging = index.begin(offload, now)
        staging.patient_until_s = patient_until_s
        index.claim(staging, positions[: len(blocks)], blocks, now)
        return [staging.answers.get(at) for at in range(len(blocks))]

    return claim


@pytest.mark.parametrize("numbers", [(2, 3), (3, 2)])
def test_the_blocks_of_a_failed_rival_go_to_the_next_in_line_so_no_two_wait_for_each_other(numbers):
    index = Index(16 * GRAIN_BYTES)
    asking(index, 1, BLOCKS[:1])(0)
    second, third = (asking(index, number, BLOCKS[:2]) for number in numbers)
    assert (second(0), third(0)) == ([None, codes.STAGED], [None, None])
    index.settle(bytes([1]) * 16, codes.whole(codes.CANCELLED))
    assert (third(0.1), second(0.1)) == ([None, None], [codes.STAGED] * 2)


@pytest.mark.parametrize(
    ("held", "now", "patient_until_s", "overtakes"),
    [
        (True, 0.99 * PEER_TIMEOUT_S, inf, False),  # it may only have a late rank
        (True, PEER_TIMEOUT_S, inf, True),
        (True, 0.1, 0.1, True),
        (False, QUIET_S / 2, inf, False),
        (False, QUIET_S, inf, True),
    ],
)
def test_a_rival_is_overtaken_only_once_it_has_stopped(held, now, patient_until_s, overtakes):
    index = Index(16 * GRAIN_BYTES)
    asking(index, 1, BLOCKS[:1])(0)
    if held:
        index.hold(bytes([1]) * 16, now)
    assert asking(index, 2, BLOCKS[:1])(now, patient_until_s) == [
        codes.STAGED if overtakes else None
    ]


def test_a_rival_that_has_stopped_is_overtaken_by_the_next_in_line_alone():
    index = Index(16 * GRAIN_BYTES)
    first, second, third = (asking(index, number, BLOCKS[:1]) for number in (1, 2, 3))
    for now in (0, 0.9 * PEER_TIMEOUT_S):
        assert [first(now), second(now), third(now)] == [[codes.STAGED], [None], [None]]
    assert [third(PEER_TIMEOUT_S), second(PEER_TIMEOUT_S)] == [[None], [codes.STAGED]]
    assert third(PEER_TIMEOUT_S) == [None]


def test_nobody_waits_for_a_rival_whose_write_found_no_room():
    index = Index(GRAIN_BYTES)
    first, second = (index.begin(Offload(bytes([n]) * 16, b"g" * 16, 2, 1, 1), 0) for n in (1, 2))
    arrival = index.stage(first, [0, 1], BLOCKS[:2], part_of(0), 0)
    assert list(arrival.outcome) == [codes.STAGED, codes.STORE_FULL]
    assert list(index.claim(second, [0, 1], BLOCKS[:2], 0)[0]) == [codes.RIVAL_WRITE, codes.STAGED]


def overtaken(index, blocks):
    """Sends the first of two ranks' slices. The result sends the other's, a second later."""
    staging = index.begin(Offload(b"o" * 16, b"g" * 16, len(blocks), 2, GRAIN_BYTES), 0)

    def send(rank=1):
        arrival = index.stage(staging, list(range(len(blocks))), blocks, part_of(rank), rank)
        index.staged(arrival, array("Q", [0] * len(blocks)))
        return arrival

    send(0)
    return send


def overtake(index, blocks, tag=b"r" * 16, now=1):
    staging = index.begin(Offload(tag, b"g" * 16, len(blocks), 1, GRAIN_BYTES), now)
    arrival = index.stage(staging, list(range(len(blocks))), blocks, part_of(0), now)
    return tag, index.staged(arrival, array("Q", [0] * len(blocks)))


@pytest.mark.parametrize("verdict_first", [False, True])
@pytest.mark.parametrize("rival_stored", [False, True])
def test_of_two_racing_writes_of_a_block_one_is_stored(rival_stored, verdict_first):
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:4]
    finish = overtaken(index, blocks)
    tag, verdict = overtake(index, blocks[1:3])
    assert verdict == bytes([codes.STORED]) * 2
    if not verdict_first:
        arrival = finish()
        assert [*arrival.outcome] == [codes.STORED, *[codes.RIVAL_WRITE] * 2, codes.STORED]
    index.settle(tag, verdict if rival_stored else codes.whole(codes.CANCELLED))
    if verdict_first:
        arrival = finish()
    else:
        index.judge_again(arrival, 1)
    contested = codes.HIT if rival_stored else codes.STORED
    assert [*arrival.outcome] == [codes.STORED, contested, contested, codes.STORED]
    assert not arrival.held_back
    index.settle(b"o" * 16, bytes(arrival.outcome))
    winner = first_stamp(tag) if rival_stored else first_stamp(b"o" * 16) + 1
    assert served(index, blocks)[blocks[1]][0] == winner
    assert index.snapshot().used_bytes == 4 * GRAIN_BYTES


def test_an_overtaken_write_that_cannot_wait_fails_for_good():
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]
    finish = overtaken(index, blocks)
    tag, verdict = overtake(index, blocks)
    arrival = finish()
    index.judge_again(arrival, 1.2, may_wait=False)
    assert arrival.outcome == bytes([codes.RIVAL_WRITE]) and not arrival.held_back
    assert index.claim(arrival.staging, [0], blocks, 1.2)[0] == arrival.outcome
    index.settle(tag, verdict)
    assert served(index, blocks)[blocks[0]][0] == first_stamp(tag)


def test_only_one_write_overtakes_an_orphan():
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]
    complete(index, blocks)
    assert overtake(index, blocks, b"1" * 16, 8)[1] == bytes([codes.STORED])
    assert overtake(index, blocks, b"2" * 16, 8)[1] == bytes([codes.RIVAL_WRITE])


def test_a_node_gives_up_a_moved_block_only_once_it_has_no_write_of_it():
    index, (held, staged, absent) = Index(16 * GRAIN_BYTES), BLOCKS[:3]
    store(index, [held])
    writer = asking(index, 1, [staged])
    writer(0)
    index.obey_map(lambda blocks: blocks)
    rival = asking(index, 2, [held, staged, absent])
    assert rival(0) == [codes.HIT, None, codes.MOVED]
    assert writer(0) == [codes.STAGED] and index.unsettled() == {staged}
    index.settle(bytes([1]) * 16, codes.whole(codes.CANCELLED))
    assert rival(0.1) == [codes.HIT, codes.MOVED, codes.MOVED] and not index.unsettled()


def test_all_ranks_hear_that_a_block_has_moved_until_the_node_learns_that_it_is_its_own():
    index, moved = Index(16 * GRAIN_BYTES), set(BLOCKS[:2])
    index.obey_map(moved.intersection)
    claim = asking(index, 1, BLOCKS[:3])
    assert claim(0) == [codes.MOVED, codes.MOVED, codes.STAGED]
    hand_over(index, BLOCKS[:1], [1])
    moved.remove(BLOCKS[1])
    assert claim(0) == [codes.MOVED, codes.STAGED, codes.STAGED]


@pytest.mark.parametrize(("still_s", "answer"), [(0.5, None), (0.8, codes.RIVAL_WRITE)])
def test_the_last_patience_goes_to_a_complete_write_whose_news_may_be_on_its_way(still_s, answer):
    """K526."""
    index = Index(16 * GRAIN_BYTES)
    overtake(index, BLOCKS[:1], now=0)
    assert asking(index, 2, BLOCKS[:1])(still_s, still_s + 0.1) == [answer]
