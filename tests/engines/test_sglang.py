"""The SGLang backend under the real controller: pages, races, skipped calls and store faults."""

import itertools
import time

import pytest
import torch
from cluster import eventually
from disk.nodes import await_commit, disk_flags, quiet_folder
from durable import restart
from engines.sglang_rig import Rank, Replica, store_node

from kvpact.harness.cluster import local_store

RANKS = 8
RECOVERY_S = 10
new_prompt = itertools.count(1).__next__


@pytest.fixture(scope="module")
def node():
    with store_node() as node:
        yield node


@pytest.fixture(scope="module")
def a(node):
    with Replica(node.address) as replica:
        yield replica


@pytest.fixture(scope="module")
def b(node):
    with Replica(node.address) as replica:
        yield replica


def test_another_replica_gets_every_ranks_bytes(a, b):
    prompt, pages = new_prompt(), 300  # three of the controller's batches
    assert b.prefetch(prompt, pages, "a") == [[]] * RANKS
    assert a.backup([prompt], pages, "a") == [[pages]] * RANKS
    assert b.prefetch(prompt, pages, "a") == [["a"] * pages] * RANKS


class RealisticRank(Rank):
    def _page(self, writer, key):
        """Normal values, which compress as a real cache does."""
        noise = super()._page(writer, key)
        generator = torch.Generator().manual_seed(int(noise.view(torch.int32)[0]))
        return torch.randn(len(noise), generator=generator).to(noise.dtype)

    def executor_pid(self):
        return self.controller.storage_backend.executor.stats().executor_pid


def test_one_executor_reloads_compressed_pages_from_memory_and_from_disk(cluster):
    node = cluster.node("64MiB", *disk_flags(quiet_folder(cluster)))
    with Replica(node.address, ranks=2, rank_class=RealisticRank, model={"dim": 64}) as replica:
        assert replica.backup([1], 20, "a") == [[20]] * 2
        assert len(set(replica.executor_pid())) == 1
        assert replica.prefetch(1, 20, "a") == [["a"] * 20] * 2
        stats = eventually(lambda: (now := node.stats()).disk_blocks == 20 and now)
        assert stats.bytes_in < 0.9 * stats.plain_bytes_in
        await_commit()
        restart(node)  # which loses its memory
        eventually(lambda: replica.prefetch(1, 20, "a") == [["a"] * 20] * 2, RECOVERY_S)
        assert node.stats().disk_hits == 20


def test_a_longer_prompt_gets_its_stored_prefix(a, b):
    prompt = new_prompt()
    a.backup([prompt], 5, "a")
    assert b.prefetch(prompt, 5000, "a") == [["a"] * 5] * RANKS


def test_a_stored_page_is_acknowledged_and_not_replaced(a, b):
    prompt = new_prompt()
    a.backup([prompt], 4, "a")
    assert b.backup([prompt], 6, "b") == [[6]] * RANKS
    assert a.prefetch(prompt, 6, "ab") == [list("aaaabb")] * RANKS


def test_a_stretch_joins_the_chain_before_it(a, b):
    prompt = new_prompt()
    a.backup([prompt], 5, "a")
    assert b.backup([prompt], 300, "b", held=5) == [[295]] * RANKS
    assert a.prefetch(prompt, 400, "ab") == [["a"] * 5 + ["b"] * 295] * RANKS
    assert a.prefetch(prompt, 400, "ab", held=3) == [["a"] * 2 + ["b"] * 295] * RANKS


def test_pages_behind_a_prefix_that_the_store_has_lost_are_still_shared(a, b):
    prompt = new_prompt()
    assert a.backup([prompt], 9, "a", held=4) == [[5]] * RANKS
    assert b.prefetch(prompt, 9, "a", held=4) == [["a"] * 5] * RANKS
    assert b.prefetch(prompt, 9, "a") == [[]] * RANKS


def test_stretches_are_placed_where_their_whole_prompt_would_be():
    with local_store(4, "64MiB") as store, Replica(store.url, ranks=2) as replica:
        for held in range(0, 60, 20):
            replica.backup([1], held + 20, "a", held=held)
        assert replica.prefetch(1, 60, "a") == [["a"] * 60] * 2
        assert replica.backup([1], 60, "b") == [[60]] * 2
        assert sum(node.stats().slices_in for node in store.nodes) == 60 * 2


@pytest.mark.parametrize(
    ("settings", "copies"),
    [({"model": {"mla": True}}, 1), ({"kv_heads": 1}, 1), ({"kv_heads": 2}, 2), ({}, 4)],
    ids=str,
)
def test_equal_slices_are_stored_once(settings, copies):
    with store_node() as node, Replica(node.address, ranks=4, **settings) as replica:
        assert replica.backup([1], 10, "a") == [[10]] * 4
        assert node.stats().slices_in == 10 * copies
        assert replica.prefetch(1, 10, "a") == [["a"] * 10] * 4
        replica.hold_other_bytes(3)
        assert replica.backup([2], 10, "a") == [[10 if copies == 4 else 0]] * 4


def test_racing_replicas_never_mix(a, b):
    pages, writers = 8, set()
    for first, second in [((a, "a"), (b, "b")), ((b, "b"), (a, "a"))] * 4:
        prompts = [new_prompt() for _ in range(16)]
        for replica, name in (first, second):
            replica.start("backup", prompts, pages, name)
        assert a.results() == b.results() == [[pages] * len(prompts)] * RANKS
        for prompt in prompts:
            found = a.prefetch(prompt, pages, "ab")
            assert found == [found[0]] * RANKS
            assert len(found[0]) == pages
            writers.update(found[0])
    assert writers == {"a", "b"}


@pytest.mark.parametrize("skipper", [0, 3])
def test_a_skipped_backup_fails_everywhere_and_ranks_get_back_in_step(a, b, skipper):
    """The queue stays full after the skip, so no idle moment can line the ranks up."""
    prompts, pages = [new_prompt() for _ in range(12)], 4
    acknowledged = a.backup(prompts, pages, "a", skip=(skipper, prompts[1]))
    assert acknowledged == [acknowledged[0]] * RANKS
    assert acknowledged[0][:2] == [pages, 0]
    assert acknowledged[0][4:] == [pages] * 8
    for prompt, count in zip(prompts, acknowledged[0], strict=True):
        assert b.prefetch(prompt, pages, "a") == [["a"] * count] * RANKS
    assert a.backup([prompts[1]], pages, "a") == [[pages]] * RANKS


def test_a_backup_that_one_rank_skipped_is_not_paired_with_the_next_of_its_pages(node):
    with Replica(node.address, ranks=2) as replica:
        prompt = new_prompt()
        replica.start("backup", [prompt], 4, "a", skip=(1, prompt))
        replica.start("backup", [prompt], 4, "b")
        first, second = replica.results(), replica.results()
        assert (first, second) == ([[0]] * 2, [[4]] * 2)
        assert replica.prefetch(prompt, 4, "ab") == [["b"] * 4] * 2


def test_a_retried_prefetch_finds_what_was_stored_meanwhile(a, b):
    prompt = new_prompt()
    assert b.count_again(prompt, 4, retry=0) == [0] * RANKS
    a.backup([prompt], 4, "a")
    assert b.count_again(prompt, 4, retry=1) == [4] * RANKS


@pytest.mark.parametrize("step", ["skip_query", "skip_read"])
@pytest.mark.parametrize("skipper", [0, 5])
def test_a_skipped_prefetch_misses_everywhere_and_the_next_one_hits(a, step, skipper):
    prompt, other, pages = new_prompt(), new_prompt(), 4
    a.backup([prompt, other], pages, "a")
    before = a.verdicts()
    assert a.prefetch(prompt, pages, "a", **{step: skipper}) == [[]] * RANKS
    # SGLang's own all-reduce would hide a rank that reported a hit, so ask the executors.
    after = a.verdicts()
    for rank in set(range(RANKS)) - {skipper}:
        assert after[rank]["miss"] - before[rank].get("miss", 0) == pages
    for again in (other, prompt):
        assert a.prefetch(again, pages, "a") == [["a"] * pages] * RANKS


def test_a_paused_store_costs_misses_and_service_resumes():
    with store_node() as node, Replica(node.address) as replica:
        replica.backup([1], 4, "a")
        node.pause()
        assert replica.prefetch(1, 4, "a") == [[]] * RANKS
        assert replica.backup([2], 4, "a") == [[0]] * RANKS
        node.resume()
        deadline = time.monotonic() + RECOVERY_S
        while replica.prefetch(1, 4, "a") != [["a"] * 4] * RANKS:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        assert replica.prefetch(2, 4, "a") == [[]] * RANKS


def test_a_prefetch_gives_up_on_a_paused_store_at_its_deadline():
    extra = {"deadline_margin_s": 0.05}
    with store_node() as node, Replica(node.address, ranks=2, extra=extra) as replica:
        replica.backup([1], 4, "a")
        node.pause()
        assert replica.prefetch(1, 4, "a") == [[]] * 2
        for reasons in replica.reasons():
            assert reasons.get("deadline") and "node_unhealthy" not in reasons


def test_a_server_starts_without_its_store():
    with store_node() as node:
        node.pause()
        with Replica(node.address, ranks=2) as replica:
            assert replica.prefetch(1, 4, "a") == [[]] * 2


@pytest.mark.parametrize(
    "settings",
    [
        {"hicache_mem_layout": "layer_first"},
        {"hicache_mem_layout": "page_first_direct", "hicache_io_backend": "direct"},
        {"hicache_mem_layout": "page_head"},
        {"model": {"mla": True}},
        {"model": {"mla": True}, "hicache_mem_layout": "layer_first"},
        {"model": {"dtype": "float8_e4m3fn"}},
    ],
    ids=str,
)
def test_other_pools_round_trip(node, settings):
    prompt = new_prompt()
    with Replica(node.address, ranks=2, **settings) as replica:
        assert replica.backup([prompt], 9, "a") == [[9]] * 2
        assert replica.prefetch(prompt, 9, "a") == [["a"] * 9] * 2


def test_attention_groups_are_replicas_of_their_own(node):
    prompt = new_prompt()
    with Replica(node.address, ranks=4, attn_dp_size=2) as server:
        assert server.backup([prompt], 3, "a") == [[3]] * 4
        assert server.prefetch(prompt, 3, "a") == [["a"] * 3] * 4
