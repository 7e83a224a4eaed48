"""A block that may mix two attempts is taken back out of the server."""

import os
import shutil
import time

import pytest
from cluster import agreed, eventually
from prompts import CopiedPrompt

from tests.valkey.steps import KEYS, found, migrate, restart, write

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


def withdraw(writer, meanwhile=lambda: None):
    """Stores KEYS, and repeats that call on one rank. Returns the write's exact keys."""
    arguments, options = (None, KEYS, [0] * len(KEYS)), {"label": "a", "if_absent": True}
    done = agreed([executor.offload(*arguments, **options) for executor in writer.ranks])
    assert all(done.ok)
    meanwhile()
    with pytest.raises(ValueError, match="new label"):
        writer.ranks[0].offload(*arguments, **options)
    eventually(lambda: not any(writer.run("lookup", KEYS).ok))
    return done.exact_keys


@pytest.mark.parametrize("servers", [1, 3])
def test_a_repeat_on_one_rank_withdraws_the_blocks(cluster, start, servers):
    url = start(servers).url
    writer, reader = (cluster.replica(2, store=url, slots=32) for _ in "ab")
    withdrawn = withdraw(writer)
    assert found(reader, KEYS) == found(reader, withdrawn) == {None}
    write(reader, "again")
    assert found(reader, withdrawn) == {None}


@pytest.mark.parametrize("knower", ["a running rank", "its machine", "a later snapshot"])
def test_an_old_snapshot_brings_no_withdrawn_write_back(cluster, start, knower):
    store = (server,) = start()
    writer, copies = cluster.replica(2, store=store.url, slots=32), []

    def back_up():
        server.ask("SAVE")
        copies.extend((key, 0, server.ask("DUMP", key)) for key in server.ask("KEYS", "*"))

    withdrawn = withdraw(writer, back_up)
    if knower != "a running rank":
        writer.close()
    if knower != "its machine":
        shutil.rmtree(os.environ["XDG_CACHE_HOME"])
    if knower == "a later snapshot":
        for copy in copies:
            server.ask("RESTORE", *copy, "REPLACE")
        server.ask("SAVE")
    restart(server)
    assert server.ask("DBSIZE") == len(KEYS)
    reader = writer if knower == "a running rank" else cluster.replica(2, store=store.url, slots=32)
    assert found(reader, withdrawn) == found(reader, KEYS) == {None}


def test_a_full_server_that_cannot_save_a_withdrawal_obeys_it_and_saves_it_later(
    cluster, start, rules
):
    (server,) = start(1, "--maxmemory-policy", "noeviction")
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"])
    writer = cluster.replica(2, store=f"valkey://ranks:word@{server.address}", slots=32)
    kept = write(writer, "kept", [b"kept"])
    withdrawn = withdraw(writer, lambda: server.ask("CONFIG", "SET", "maxmemory", 1000))
    assert found(writer, [*withdrawn, *kept], "kept") == {None, "kept"}
    server.ask("CONFIG", "SET", "maxmemory", "64mb")
    eventually(lambda: server.ask("FUNCTION", "LIST", "LIBRARYNAME", "kvpact_log_*"))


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


def test_a_sound_copy_follows_its_hash_slot(cluster, start):
    taker, _, leaving = store = start(3, "--repl-diskless-sync-delay", 0)
    prompt = CopiedPrompt(cluster.replica(2, store=store.url), cluster.replica(2, store=store.url))
    migrate(leaving, taker, store)
    eventually(prompt.keeps_its_copies, 10)
