"""A block that may mix two attempts is taken back out of the server."""

import time

import pytest
from cluster import agreed, eventually
from prompts import CopiedPrompt

from tests.valkey.test_departures import migrate

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.mark.parametrize("servers", [1, 3])
def test_a_repeat_on_one_rank_withdraws_the_blocks(cluster, start, servers):
    url, keys = start(servers).url, [b"key %d" % n for n in range(8)]
    writer, reader = cluster.replica(2, store=url), cluster.replica(2, store=url)
    assert all(agreed([e.offload(None, keys, range(8), label="a") for e in writer.ranks]).ok)
    with pytest.raises(ValueError, match="new label"):
        writer.ranks[0].offload(None, keys, range(8), label="a")
    eventually(lambda: not any(reader.run("reload", keys, range(8)).ok))
    assert all(reader.run("offload", keys, range(8), if_absent=True).ok)


def test_the_copies_of_a_shared_prompt_go_with_it_and_its_next_write_is_copied(cluster, start):
    url = start(3).url
    replicas = cluster.replica(2, store=url), cluster.replica(2, store=url)
    prompt, sound = CopiedPrompt(*replicas), CopiedPrompt(*replicas, b"sound")
    prompt.repeat()
    eventually(prompt.is_gone)
    assert sound.keeps_its_copies()
    eventually(prompt.store_again)
    prompt.wait_for_a_copy()


@pytest.mark.parametrize("moves_first", [True, False])
def test_no_copy_comes_back_with_a_hash_slot_that_moves(cluster, start, moves_first):
    """The prompt's second home is in the last third of the slots."""
    taker, _, leaving = store = start(3, "--repl-diskless-sync-delay", 0)
    prompt = CopiedPrompt(cluster.replica(2, store=store.url), cluster.replica(2, store=store.url))
    if not moves_first:
        prompt.repeat()
        eventually(prompt.is_gone)
    migrate(leaving, taker, store)
    if moves_first:
        eventually(prompt.chat)
        prompt.repeat()
    time.sleep(3)
    assert prompt.is_gone()


@pytest.mark.xfail(reason="K341", strict=True, raises=AssertionError)
def test_a_sound_copy_follows_its_hash_slot(cluster, start):
    taker, _, leaving = store = start(3, "--repl-diskless-sync-delay", 0)
    prompt = CopiedPrompt(cluster.replica(2, store=store.url), cluster.replica(2, store=store.url))
    migrate(leaving, taker, store)
    eventually(prompt.keeps_its_copies, 10)
