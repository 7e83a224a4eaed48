"""Requests that come together with one prefix move it once."""

from unittest import mock

import pytest
from engines.test_vllm_amendments import failing
from engines.test_vllm_reloads import is_reloading
from engines.vllm_rig import BLOCK
from vllm.v1.request import RequestStatus

from kvpact import Kind
from kvpact.adapters.terms import OUTLASTED, EngineTerms
from kvpact.adapters.vllm.sent import MAX_ENDED_BLOCKS, Sending, SentBlocks
from kvpact.protocol import codes

PREFIX = list(range(100, 100 + 8 * BLOCK))
PROMPT = [*PREFIX, 1]
WINDOWS = {"windows": [3 * BLOCK, None]}


def reused_by(engine, requests):
    engine.run()
    return [engine.reused[each.request_id] // BLOCK for each in requests]


def matched(engine, count=3, **options):
    """So many requests, whose matches have ended. The next step admits the first."""
    requests = [engine.add(PROMPT, **options) for _ in range(count)]
    with engine.requests_held():
        engine.run(until=lambda: all(map(engine.is_matched, requests)))
    return requests


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize(("cache", "blocks"), [({}, 8), (WINDOWS, 11)], ids=["full", "windows"])
def test_a_stored_prompt_is_reloaded_once(start, cache, blocks, overlap):
    start(cache=cache).generate(PROMPT)
    engine = start(cache=cache, overlap=overlap)
    requests = [engine.add(PROMPT) for _ in range(5)]
    assert (reused_by(engine, requests), engine.counts["reloaded"]) == ([8] * 5, blocks)


def test_each_request_then_reloads_its_own_part_and_no_other_tenants(start):
    chats = [[*PREFIX, *[number] * 2 * BLOCK, 1] for number in range(3)]
    acme, writer, engine = {"kvpact_tenant": "acme"}, start(), start()
    for chat in chats:
        writer.generate(chat)
    writer.generate(PROMPT, arguments=acme)
    requests = [*map(engine.add, chats), engine.add(PROMPT, arguments=acme)]
    assert reused_by(engine, requests) == [10, 10, 10, 8]
    assert engine.counts["reloaded"] == 8 + 3 * 2 + 8


def test_a_request_that_follows_keeps_its_own_terms(start, store):
    start().generate(PROMPT)
    engine = start()
    (first,) = matched(engine, 1)
    (second,) = matched(engine, 1, arguments={"kvpact_retain_s": 60, "kvpact_expire_s": 600})
    assert (reused_by(engine, [first, second]), engine.counts["reloaded"]) == ([8, 8], 8)
    assert [engine.answers[each] for each in ("r0", "r1")] == [None, {"kvpact_error": OUTLASTED}]
    assert store.stats().retained_bytes == store.stats().used_bytes


@pytest.mark.parametrize("overlap", [False, True])
def test_the_others_go_on_if_the_first_is_aborted(start, overlap):
    start().generate(PROMPT)
    engine = start(overlap=overlap)
    first, *others = matched(engine)
    with engine.replies_held():
        engine.run(until=lambda: is_reloading(first))
        engine.step()
        assert not any(map(is_reloading, others))
        engine.scheduler.finish_requests(first.request_id, RequestStatus.FINISHED_ABORTED)
    assert reused_by(engine, others) == [8, 8]


@pytest.mark.parametrize("arriving", [0, 5])
def test_the_others_go_on_if_the_reload_fails(start, arriving):
    start().generate(PROMPT)
    engine = start()
    requests = matched(engine)
    with failing(Kind.RELOAD, codes.ABSENT, after=arriving):
        first, *others = reused_by(engine, requests)
    assert first == arriving <= min(others)
    assert not engine.planner._reloads._following


def test_no_request_follows_for_longer_than_its_own_deadline(start):
    start().generate(PROMPT)
    engine = start()
    first, second = matched(engine, 2)
    with engine.replies_held():
        engine.run(until=lambda: is_reloading(first))
        engine.planner._pace.for_reload = lambda _: 0.01
        engine.run(until=second.is_finished)
        assert is_reloading(first) and engine.reused[second.request_id] == 0
    assert reused_by(engine, [first]) == [8]


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("pool_size", ["1MiB", 8 * 3072], ids=["roomy", "small pool"])
def test_a_new_prompt_is_offloaded_once(start, store, pool_size, overlap):
    engine = start(overlap=overlap, pool_size=pool_size)
    chats = [[*PREFIX, *[number] * 2 * BLOCK, 1] for number in range(5)]
    with engine.requests_held():
        requests = list(map(engine.add, chats))
        engine.run(until=lambda: all(map(engine.is_matched, requests)))
    engine.run()
    assert engine.counts["offloaded"] == store.stats().blocks == 8 + 5 * 2
    reader = start()
    assert [reader.generate(chat) for chat in chats] == [10 * BLOCK] * 5


def test_a_request_with_other_terms_makes_its_own_offload(start):
    engine = start()
    matched(engine, 1), matched(engine, 1, arguments={"kvpact_retain_s": 60})
    engine.run()
    assert engine.counts["offloaded"] + engine.counts["dropped"] == 2 * 8


def test_an_offload_stands_in_only_if_it_is_open_or_has_stored_all_since_the_match():
    sent, terms = SentBlocks(), EngineTerms()
    whole, short, still_open = sendings = [Sending(terms) for _ in range(3)]
    for sending, key in zip(sendings, (b"whole", b"short", b"open"), strict=True):
        sent.add(sending, [key])
    with mock.patch("kvpact.adapters.vllm.sent.time", mock.Mock(monotonic=lambda: 5)):
        sent.end(whole, is_whole=True), sent.end(short, is_whole=False)
    keys = [b"open", b"whole", b"short", b"open"]
    assert [sent.count_leading(keys, terms, since) for since in (4, 6)] == [2, 1]
    sent.add(still_open, [b"%d" % number for number in range(MAX_ENDED_BLOCKS)])
    sent.end(still_open, is_whole=True)
    assert len(sent._by_key) <= MAX_ENDED_BLOCKS
