"""An expiry applies to the blocks that a request stores, and its answer tells of older ones."""

from unittest import mock

import pytest
from engines.test_vllm_amendments import PREFIX, PROMPT, START, failing
from engines.test_vllm_beside_others import ORDERS
from engines.vllm_rig import BLOCK, SAMPLED

from kvpact import Kind
from kvpact.adapters.terms import OUTLASTED
from kvpact.protocol import codes

AT_ONCE, SOON, LATE = ({"kvpact_expire_s": time_s} for time_s in (0, 600, 6000))


def error_of(engine, prompt, arguments=None, **options):
    request = engine.add(prompt, arguments=arguments, **options)
    engine.run()
    return (engine.answers[request.request_id] or {}).get("kvpact_error")


@pytest.mark.parametrize("giver", ["request", "server"])
def test_older_blocks_keep_their_time_and_new_ones_get_the_expiry(start, giver):
    start().generate(START)
    engine = start(expire_s=0) if giver == "server" else start()
    arguments = AT_ONCE if giver == "request" else None
    assert error_of(engine, PROMPT, arguments, new_tokens=3 * BLOCK) == OUTLASTED
    assert (engine.reused["r0"], engine.counts["outlasted"]) == (10 * BLOCK, 1)
    assert (engine.counts["offloaded"], engine.counts["dropped"]) == (13, 0)
    assert start().generate([*PROMPT, *[SAMPLED] * 3 * BLOCK]) == 10 * BLOCK


def test_only_a_shorter_expiry_is_outlasted(start):
    engine, reader = start(), start()
    assert [error_of(engine, PROMPT, each) for each in (SOON, SOON, LATE, None)] == [None] * 4
    assert not engine.counts["outlasted"]
    assert error_of(engine, PROMPT, {"kvpact_expire_s": 60}) == OUTLASTED
    assert error_of(engine, PROMPT, AT_ONCE) == OUTLASTED
    assert reader.generate(PROMPT) == PREFIX


@pytest.mark.parametrize(
    "server",
    [
        {"role": "kv_producer"},
        {"role": "kv_consumer"},
        {"overlap": True},
        {"wrap": ORDERS["second"]},
    ],
    ids=["producer", "consumer", "overlap", "beside another"],
)
def test_an_answer_of_one_token_tells_it_after_a_local_hit_too(start, server):
    start().generate(PROMPT)
    engine = start(**server)
    assert [error_of(engine, PROMPT, SOON) for _ in range(2)] == [OUTLASTED] * 2


def test_it_is_told_before_the_end_since_a_stop_string_may_cut_the_answer(start):
    start().generate(PROMPT)
    engine = start(expire_s=600)
    request = engine.add(PROMPT, new_tokens=50)
    engine.run(until=lambda: request.request_id in engine.answers)
    assert not request.is_finished()
    assert engine.answers[request.request_id]["kvpact_error"] == OUTLASTED


def test_blocks_behind_a_gap_count_and_their_offload_is_neither_repeated_nor_dropped(start):
    writer, engine = start(), start()
    offload = writer.planner._operations.offload

    def all_but_the_first(generation, keys, pages, first_slot, terms):
        offload(generation, keys[1:], pages[1:], first_slot, terms)

    with mock.patch.object(writer.planner._operations, "offload", all_but_the_first):
        writer.generate(START)
    assert error_of(engine, START, SOON) == OUTLASTED
    assert (engine.reused["r0"], engine.counts["offloaded"], engine.counts["dropped"]) == (0, 10, 0)
    assert engine.operations[Kind.OFFLOAD] == 1 and not engine.planner.has_work()
    assert start().generate(START) == 10 * BLOCK


def test_a_spare_key_that_outlasts_counts_too(start):
    windows = {"cache": {"windows": [3 * BLOCK, None]}, "engine": {"step_tokens": 64}}
    writer, engine = start(**windows), start(role="kv_consumer", **windows)
    with mock.patch.object(writer.planner._operations, "free_slots", lambda _: range(0)):
        writer.run(until=writer.add(PROMPT, arguments=SOON).is_finished)
    writer.run()
    assert error_of(engine, START, LATE) is None  # only fillers are there, which end sooner
    assert start(**windows).generate(START) == 0  # which stores the spare keys for good
    assert error_of(engine, START, LATE) == OUTLASTED


def test_an_answer_says_if_the_store_has_not_told_and_its_hits_are_still_used(start):
    start().generate(PROMPT)
    engine = start()
    with failing(Kind.LOOKUP, codes.NODE_UNHEALTHY):
        assert "has not said" in error_of(engine, PROMPT, SOON)
        assert error_of(engine, PROMPT[: BLOCK - 1], SOON) is None  # which has no block
    assert (engine.reused["r0"], engine.counts["outlasted"]) == (PREFIX, 0)


def test_blocks_that_outlast_are_retained_all_the_same(start, store):
    start().generate(PROMPT)
    assert error_of(start(), PROMPT, SOON | {"kvpact_retain_s": 60}) == OUTLASTED
    stats = store.stats()
    assert stats.blocks == 20 and stats.retained_bytes == stats.used_bytes


def test_a_wish_for_copies_of_blocks_that_outlast_is_not_repeated(cluster, start):
    cluster.node()
    start().generate(PROMPT)
    engine = start()
    assert error_of(engine, PROMPT, SOON | {"kvpact_copies": 2}) == OUTLASTED
    amendments = engine.planner.amendments
    assert not (amendments._new.amendments or amendments._failed.amendments)
    assert not engine.counts["dropped"]
