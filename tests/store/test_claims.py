"""Which of several `if_absent` writes of a block is stored."""

from array import array

import pytest
from indexes import BLOCKS, complete, served, store

from kvpact import codes
from kvpact.store.arena import GRAIN_BYTES
from kvpact.store.index import Index
from kvpact.timing import STILL_S
from kvpact.wire.store_messages import Offload, first_stamp


def test_if_absent_does_not_wait_for_a_rewrite_but_replaces_an_orphan():
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]

    def claim(tag, now):
        staging = index.begin(Offload(bytes([tag]) * 16, b"g" * 16, 1, 1, GRAIN_BYTES), now)
        return index.claim(staging, [0], blocks, now)[0][0]

    store(index, blocks)
    complete(index, blocks)
    assert claim(3, 0.1) == codes.HIT
    assert claim(4, 8) == codes.STAGED


def test_if_absent_never_replaces_a_write_that_may_have_been_reported_stored():
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]
    tag, verdict = complete(index, blocks)
    for now in [step / 10 for step in range(300)]:
        index.hold(tag, now)
        for first_byte in (b"\0", b"\xff"):
            rival = Offload(first_byte * 15 + bytes([int(now)]), b"g" * 16, 1, 1, 1)
            assert index.claim(index.begin(rival, now), [0], blocks, now)[0][0] == codes.RIVAL_WRITE
    index.settle(tag, verdict)
    assert served(index, blocks)[blocks[0]][0] == first_stamp(tag)


def test_of_two_offloads_that_wait_for_each_others_verdict_one_gives_up():
    index = Index(16 * GRAIN_BYTES)
    low, high = (index.begin(Offload(bytes([n]) * 16, b"g" * 16, 2, 1, 1), 0) for n in (1, 2))
    for at, staging in enumerate([low, high]):
        index.claim(staging, [at], [BLOCKS[at]], 0)
        index.staged(index.stage(staging, [at], [BLOCKS[at]], 0, 0), array("Q", [0]))
    for at, staging in enumerate([high, low]):
        index.claim(staging, [at], [BLOCKS[at]], 0.7 * STILL_S)
    assert high.answers[0] == codes.RIVAL_WRITE and 1 not in low.answers
    index.settle(high.offload.tag, bytes([codes.RIVAL_WRITE, codes.STORED]))
    assert index.claim(low, [1], [BLOCKS[1]], 0.8 * STILL_S)[0][0] == codes.HIT


def test_nobody_waits_for_a_rival_whose_write_found_no_room():
    index = Index(GRAIN_BYTES)
    first, second = (index.begin(Offload(bytes([n]) * 16, b"g" * 16, 2, 1, 1), 0) for n in (1, 2))
    arrival = index.stage(first, [0, 1], BLOCKS[:2], 0, 0, if_absent=True)
    assert list(arrival.outcome) == [codes.STAGED, codes.STORE_FULL]
    assert list(index.claim(second, [0, 1], BLOCKS[:2], 0)[0]) == [codes.RIVAL_WRITE, codes.STAGED]


def overtaken(index, blocks):
    """Sends the first of two ranks' slices. The result sends the other's, a second later."""
    staging = index.begin(Offload(b"o" * 16, b"g" * 16, len(blocks), 2, GRAIN_BYTES), 0)

    def send(rank=1):
        arrival = index.stage(staging, list(range(len(blocks))), blocks, rank, rank, True)
        index.staged(arrival, array("Q", [0] * len(blocks)))
        return arrival

    send(0)
    return send


def overtake(index, blocks, tag=b"r" * 16, now=1):
    staging = index.begin(Offload(tag, b"g" * 16, len(blocks), 1, GRAIN_BYTES), now)
    arrival = index.stage(staging, list(range(len(blocks))), blocks, 0, now, True)
    return tag, index.staged(arrival, array("Q", [0] * len(blocks)))


@pytest.mark.parametrize("verdict_first", [False, True])
@pytest.mark.parametrize("rival_stored", [False, True])
def test_of_two_if_absent_writes_of_a_block_one_is_stored(rival_stored, verdict_first):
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


def test_only_one_if_absent_write_replaces_an_orphan():
    index, blocks = Index(16 * GRAIN_BYTES), BLOCKS[:1]
    complete(index, blocks)
    assert overtake(index, blocks, b"1" * 16, 8)[1] == bytes([codes.STORED])
    assert overtake(index, blocks, b"2" * 16, 8)[1] == bytes([codes.RIVAL_WRITE])
