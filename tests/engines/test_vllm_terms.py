"""A tenant, retention, expiry and copies, for a whole engine and for one request."""

import contextvars
import time
from functools import partial
from unittest import mock

import pytest
import vllm
from engines.floods import Flood
from engines.test_vllm_beside_others import ORDERS
from engines.vllm_rig import BLOCK, FOR_DECODER, Engine
from vllm import SamplingParams
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.renderers import online_renderer
from vllm.v1.engine.async_llm import AsyncLLM

from kvpact.adapters.entrance import Visit, current_visit, marked
from kvpact.adapters.terms import MARK, ServerTerms, salt_for, terms_of_request
from kvpact.adapters.vllm.entrance import _visit_without_http
from kvpact.cli import main

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))
OTHER = PROMPT[::-1]
ACME, BOLT = {"kvpact_tenant": "acme"}, {"kvpact_tenant": "bolt"}


@pytest.mark.parametrize("wrap", [dict, ORDERS["second"]], ids=["alone", "beside another"])
def test_tenants_share_nothing_through_the_store_or_through_vllms_own_cache(start, wrap):
    first, second = start(wrap=wrap), start(role="kv_consumer")
    forged = salt_for("acme", None)
    first.generate(PROMPT, arguments=ACME)
    for engine in (second, first):
        assert engine.generate(PROMPT, arguments=ACME) == PREFIX
        assert engine.generate(PROMPT, arguments=BOLT) == 0
        assert engine.generate(PROMPT) == 0
        assert engine.generate(PROMPT, cache_salt=forged) == 0
        assert engine.generate(PROMPT, arguments=ACME, cache_salt="own") == 0


def test_an_engines_tenant_is_the_same_as_a_requests_and_cannot_be_changed(start):
    shared, own = start(), start(tenant="acme")
    shared.add(PROMPT, arguments=ACME), shared.add(OTHER, arguments=BOLT)  # in the same steps
    shared.run()
    assert own.generate(PROMPT) == PREFIX
    assert own.generate(OTHER, arguments=BOLT) == own.generate(OTHER) == 0
    assert own.counts["bad_arguments"] == 1
    assert shared.generate(OTHER, arguments=ACME) == PREFIX


def test_an_erasure_reaches_that_tenants_blocks_and_no_others(start, store):
    writer, reader = start(), start()
    writer.generate(PROMPT, arguments=ACME), writer.generate(PROMPT, arguments=BOLT)
    start(tenant="acme").generate(OTHER)
    assert main(["erase", "acme", "--store", store.address, "--yes"]) == 0
    assert reader.generate(PROMPT, arguments=BOLT) == PREFIX
    assert reader.generate(PROMPT, arguments=ACME) == reader.generate(OTHER, arguments=ACME) == 0
    assert writer.generate(OTHER, arguments=ACME) == PREFIX  # which the reader has stored anew


def without_slots(engine):
    return mock.patch.object(engine.planner._operations, "free_slots", lambda _: range(0))


def test_a_prompt_that_was_answered_before_an_erasure_is_not_stored_after_it(start, store, erase):
    engine, reader = start(), start(role="kv_consumer")
    with without_slots(engine):
        engine.run(until=engine.add(PROMPT, arguments=ACME).is_finished)
        engine.run(until=engine.add(PROMPT, arguments=BOLT).is_finished)
        erase("acme")
        engine.run(until=engine.add(OTHER, arguments=ACME).is_finished)
    engine.run()
    assert reader.generate(PROMPT, arguments=ACME) == 0
    assert (
        reader.generate(OTHER, arguments=ACME) == reader.generate(PROMPT, arguments=BOLT) == PREFIX
    )
    assert store.stats().blocks == 40


def test_a_request_that_runs_across_an_erasure_stores_nothing_more(start, store, erase):
    engine = start()
    with engine.requests_held():
        request = engine.add(PROMPT, arguments=ACME)
        engine.run(until=lambda: engine.is_matched(request))
    erase("acme")
    engine.run()
    assert (request.num_output_tokens, store.stats().blocks) == (1, 0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K1377")
def test_a_beam_search_that_runs_across_an_erasure_stores_nothing_more(start, store, erase):
    def search():
        """vLLM makes a request of each token."""
        engine.generate(PROMPT)
        assert store.stats().blocks == 20
        erase("acme")
        engine.generate(OTHER)  # by whose end the executors have heard of it
        engine.generate([*PROMPT, 1])

    engine = start()
    during_visit({"vllm_xargs": ACME}, search)
    if start().generate(PROMPT, arguments=ACME):
        pytest.fail("the prompt was stored again")


@pytest.fixture(params=["the engine", "a request", "a request that hits"])
def store_with(request, start):
    """Stores PROMPT with some terms, and OTHER without."""

    def store_with(**terms):
        engine = start()
        engine.generate(OTHER)
        if request.param == "the engine":
            (engine := start(**terms)).generate(PROMPT)
            return engine
        if request.param == "a request that hits":
            engine.generate(PROMPT)
        engine.generate(PROMPT, arguments={f"kvpact_{name}": terms[name] for name in terms})
        return engine

    return store_with


def found_by(reader):
    return reader.generate(PROMPT), reader.generate(OTHER)


def test_a_retained_prompt_outlasts_a_flood(cluster, start, store_with):
    assert not store_with(retain_s=600).counts["not_retained"]
    Flood(cluster).turn_store_over(5)
    assert found_by(start()) == (PREFIX, 0)


def test_blocks_that_the_store_has_no_room_to_retain_are_counted(cluster):
    cluster.node("4MiB")
    engine = Engine(cluster, retain_s=600, cache={"head_size": 128}, pool_size="4MiB")
    engine.generate(PROMPT), engine.generate(OTHER)
    assert engine.counts["offloaded"] == 40 > engine.counts["not_retained"] > 0


@pytest.mark.parametrize("store_with", ["the engine", "a request"], indirect=True)
def test_a_prompt_is_not_served_after_its_expiry(start, store_with):
    store_with(expire_s=0.5)
    time.sleep(0.5)
    assert found_by(start()) == (0, PREFIX)


def test_a_prompt_with_two_copies_outlasts_a_node(cluster, start, store, store_with):
    nodes = [store, cluster.node()]
    store_with(copies=2)
    assert sum(node.stats().blocks for node in nodes) == 2 * 20 + 20
    reader = start()
    store.kill()
    assert reader.generate(PROMPT) == PREFIX


MISTAKES = [
    *({"kvpact_tenant": name} for name in ("", 7, None, ["acme"], "x" * 257, "\ud800")),
    *({"kvpact_retain_s": time_s} for time_s in (-1, "60", float("nan"), 2**64 - 1, True)),
    *({"kvpact_copies": copies} for copies in (0, 3, 1.5)),
    {"kvpact_expire_s": float("inf")},
    {"kvpact_tennant": "acme"},
    {"KVPACT_TENANT": "acme"},
    {"kvpact": {"tenant": "acme"}},
    {"kvpact_\ud800": 1},
    {"kv_transfer_params": ACME},
    {"kv_transfer_params": {"do_remote_prefill": "yes"}},
    {"kv_transfer_params": FOR_DECODER | {"kvpact_blocks": -1}},
]


def test_a_request_with_a_wrong_value_is_served_and_shares_nothing(start, store):
    engine = start()
    engine.generate(PROMPT[: 5 * BLOCK + 1])
    for arguments in MISTAKES:
        request = engine.add(PROMPT, arguments=arguments)
        engine.run()
        assert (request.num_output_tokens, engine.reused[request.request_id]) == (1, 0), arguments
        assert engine.answers[request.request_id]["kvpact_error"].encode()
    assert (store.stats().blocks, engine.counts["bad_arguments"]) == (5, len(MISTAKES))
    assert engine.generate(PROMPT, arguments={"of_a_plugin": 1}) == 5 * BLOCK
    too_many = FOR_DECODER | {"kvpact_blocks": 10**6, "kvpact_last_block": ""}
    assert engine.generate(OTHER, arguments={"kv_transfer_params": too_many}) == 0


@pytest.mark.parametrize("wrap", [dict, ORDERS["second"]], ids=["alone", "beside another"])
def test_a_misplaced_tenant_shares_nothing(start, store, wrap):
    engine = start(wrap=wrap)
    for fields in (ACME, {"custom_params": ACME}, ACME):
        request = during_visit(fields, partial(engine.add, PROMPT))
        engine.run()
        assert engine.reused[request.request_id] == store.stats().blocks == 0
        assert "vllm_xargs" in engine.answers[request.request_id]["kvpact_error"]
    assert engine.generate(PROMPT) == 0


def test_a_handler_that_is_called_without_http_sees_a_misplaced_tenant():
    def mistake():
        _visit_without_http(mock.Mock(), None, CompletionRequest(prompt="hello", **ACME))
        return marked(None, "vllm_xargs")[MARK]

    assert "kvpact_tenant" in contextvars.copy_context().run(mistake)


def test_a_server_can_require_a_tenant(start, store):
    engine = start(require_tenant=True)
    for number, arguments in enumerate([None, None, {"kvpact_retain_s": 5}]):
        assert engine.generate(PROMPT, arguments=arguments) == store.stats().blocks == 0
        assert "requires" in engine.answers[f"r{number}"]["kvpact_error"]
    assert [engine.generate(PROMPT, arguments=ACME) for _ in range(2)] == [0, PREFIX]
    own = start(require_tenant=True, tenant="acme")
    own.generate(PROMPT)
    assert not own.counts["bad_arguments"]


def test_a_request_that_has_not_passed_the_entrance_shares_nothing(start, store):
    engine = start()
    with mock.patch("engines.vllm_rig.marked", lambda arguments, _: arguments):
        assert engine.generate(PROMPT) == engine.generate(PROMPT) == store.stats().blocks == 0
    assert "entrance" in engine.answers["r0"]["kvpact_error"]


def during_visit(fields, call):
    token = current_visit.set(Visit(fields))
    try:
        return call()
    finally:
        current_visit.reset(token)


@pytest.mark.skipif(not vllm.__version__.startswith("0.31"), reason="later ones look by themselves")
@pytest.mark.parametrize(
    ("part", "reused"),
    [
        ({"text": "an image"}, [1, 2]),
        ({"image_url": {"url": "x"}}, None),
        ({"type": "image", "source": {"data": "x"}}, None),
    ],
)
def test_a_prefills_token_ids_do_not_replace_a_prompt_that_has_media(part, reused):
    request = mock.Mock(kv_transfer_params={"prompt_token_ids": [1, 2]})
    reuse = partial(online_renderer._reused_prompt_token_ids, request)
    assert during_visit({"messages": [{"role": "user", "content": [part]}]}, reuse) == reused


def test_an_error_comes_before_the_end_since_a_stop_string_may_cut_the_answer(start):
    engine = start()
    request = engine.add(PROMPT, new_tokens=50, arguments={"kvpact_tennant": "acme"})
    engine.run(until=lambda: request.request_id in engine.answers)
    assert not request.is_finished()
    assert "tennant" in engine.answers[request.request_id]["kvpact_error"]


def test_a_prefills_error_does_not_bar_its_decoder_from_the_store(start):
    start().generate(PROMPT)
    passed_on = {"do_remote_prefill": True, "kvpact_error": "an expiry is unconfirmed"}
    assert start().generate(PROMPT, arguments={"kv_transfer_params": passed_on}) == PREFIX


def test_a_piece_of_streamed_input_passes_the_entrance():
    piece = mock.Mock(resumable=True, sampling_params=SamplingParams(extra_args=ACME))
    AsyncLLM._add_request(mock.Mock(), piece, None, None, 0, None).close()
    assert terms_of_request(ServerTerms(), piece.sampling_params.extra_args).tenant == "acme"


def test_a_server_that_would_not_load_the_plugin_is_refused(start, monkeypatch):
    monkeypatch.setattr("vllm.envs.VLLM_PLUGINS", ["other"], raising=False)
    with pytest.raises(ValueError, match="Add kvpact to VLLM_PLUGINS"):
        start()
