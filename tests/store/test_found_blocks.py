"""An offload evicts nothing that it has found, and nor do others until its verdict (K1185)."""

from random import Random

import pytest
from indexes import complete, held, offer, run_of, store, walk

from kvpact.node.index.index import Index
from kvpact.timing import EXPIRY_S

SIZE, BLOCKS = 32768, 256


@pytest.fixture
def scene():
    """A full node, and a chat that is the next to go. It was matched long ago."""
    rng, chat = Random(0), run_of(Random(1), 16)

    def fill(chains):
        index = Index(BLOCKS * SIZE)
        store(index, chat[:8], SIZE)
        walk(index, chat)
        rng.seed(0)
        for _ in range(chains):
            store(index, other := run_of(rng, 8), SIZE)
            walk(index, other)
        return index

    chains = next(count for count in range(1000) if not all(held(fill(count), chat[:8])))
    return fill(chains - 1), chat, rng


def churn(index, rng, turnovers):
    for _ in range(int(turnovers * BLOCKS / 8)):
        store(index, other := run_of(rng, 8), SIZE)
        walk(index, other)


def test_an_offload_keeps_what_it_has_found(scene):
    index, chat, _ = scene
    offer(index, chat, SIZE)
    assert all(held(index, chat))


def test_what_it_has_found_stays_until_its_verdict_and_no_longer(scene):
    index, chat, rng = scene
    tag, outcome = complete(index, chat, SIZE)
    churn(index, rng, 4)
    index.settle(tag, outcome)
    assert all(held(index, chat))
    assert not any(each.holds for some in index.published.scan() for each in some)


def test_a_dead_writer_holds_nothing(scene):
    index, chat, rng = scene
    complete(index, chat, SIZE)
    index.expire(EXPIRY_S)
    churn(index, rng, 40)
    assert not any(held(index, chat))


def test_an_old_match_does_not_hide_a_later_use(scene):
    """As when another node asks for the second copies."""
    index, chat, rng = scene
    index.published.claimed(chat[:8], 0.0)
    churn(index, rng, 0.25)
    assert all(held(index, chat[:8]))


def test_held_blocks_give_way_before_an_offload_fails():
    index, rng = Index(BLOCKS * SIZE), Random(0)
    chains = [run_of(rng, 8) for _ in range(BLOCKS // 8)]
    for chain in chains:
        store(index, chain, SIZE)
        complete(index, chain, SIZE)
    churn(index, rng, 1)
