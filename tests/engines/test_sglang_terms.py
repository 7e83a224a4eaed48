"""A tenant, retention, expiry and copies, for a whole server and for one request."""

import time
from array import array
from collections import Counter
from functools import partial
from unittest.mock import MagicMock

import pytest
import torch
from cluster import eventually
from engines import sglang_rig as rig
from engines.floods import Flood
from open_bugs import open_bug, promised
from prometheus_client import REGISTRY
from sglang.srt.managers.req_types import FINISH_LENGTH
from sglang.srt.managers.scheduler_components.output_streamer import (
    SchedulerOutputStreamer as Streamer,
)
from sglang.srt.managers.tokenizer_manager import TokenizerManager
from sglang.srt.mem_cache.base_prefix_cache import EvictParams
from sglang.srt.mem_cache.pool_host import mha

from kvpact.adapters.entrance import Visit
from kvpact.adapters.sglang.amendments import MAX_OWED_PAGES, Amendments
from kvpact.adapters.sglang.entrance import as_entered, watch_entrance
from kvpact.adapters.sglang.ranks import gather
from kvpact.adapters.terms import OUTLASTED, EngineTerms, salt_for
from kvpact.cli import main

PAGES = 20
ACME, BOLT = {"kvpact_tenant": "acme"}, {"kvpact_tenant": "bolt"}
COLD, LOCAL, STORED = (0, 0), (PAGES, 0), (0, PAGES)


class Rank(rig.Rank):
    def launch(self, *arguments, policy="write_through", **settings):
        """SGLang has no kernel that copies pages on a CPU, and their bytes do not matter here."""
        mha.transfer_kv_direct = lambda **_: None
        torch.cpu.Stream.synchronize = torch.cpu.Event.elapsed_time = lambda *_: 1.0
        copying = {"hicache_io_backend": "direct", "hicache_mem_layout": "layer_first"}
        super().launch(*arguments, hicache_write_policy=policy, **copying, **settings)

    def find(self, prompt, arguments=None, **fields):
        """A request's pages in SGLang's own tree, and else those in the store."""
        req, key = self._request(prompt, arguments, fields)
        if local := self.tree.match_prefix(rig.MatchPrefixParams(key=key)).device_prefix_len:
            return local // rig.PAGE_TOKENS, 0
        self.controller.prefetch(req.cache_request_handle, key, None, [])
        operation = self.controller.prefetch_hit_queue.get(timeout=rig.REPLY_TIMEOUT_S)
        if not operation.storage_hit_count:
            return COLD
        operation.host_indices = self.host.alloc(operation.storage_hit_count)
        return 0, self._read(operation)

    def serve(self, prompt, arguments=None, **fields):
        """A request's pages enter the tree as two nodes, it ends, and the tree backs them up."""
        req, key = self._request(prompt, arguments, fields)
        values = self.device_pages.alloc(len(key))
        for length in (3 * rig.PAGE_TOKENS, len(key)):
            self.tree.insert(rig.InsertParams(key=key[:length], value=values[:length]))
        self._end(req, key)
        self._await_backups()
        return req.told

    def end(self, prompt, arguments):
        """A request ends, and the tree backs up none of its pages."""
        req, key = self._request(prompt, arguments, {})
        self._end(req, key)
        return req.told

    def embed(self, prompt):
        """What a client is told whose request gives an embedding."""
        req, _ = self._request(prompt, None, {})
        req.finished_reason, req.embedding, streamer = FINISH_LENGTH(1), [1.0], self._streamer()
        Streamer._stream_output_embedding(streamer, [req])
        (batch,), visit = streamer.send_to_detokenizer.send_output.call_args.args, Visit({})
        manager = MagicMock(rid_to_state={req.rid: MagicMock(kvpact_visit=visit)})
        watch_entrance()
        TokenizerManager._handle_batch_output(manager, batch).close()
        assert batch.finished_reasons == [FINISH_LENGTH(1).to_json()]
        return visit.answer._error

    def ask_as_the_scheduler_does(self, prompt, pages):
        """SGLang's tree decides whether to prefetch. The request then ends."""
        req, key = self._request(prompt, None, {"pages": pages})
        root = self.tree.match_prefix(rig.MatchPrefixParams(key=key)).last_device_node
        self.tree.prefetch_from_storage(req.cache_request_handle, root, key.token_ids, None, [])
        if self.tree.ongoing_prefetch:
            self.controller.prefetch_hit_queue.get(timeout=rig.REPLY_TIMEOUT_S)
        self._end(req, key)
        return req.told

    def begin(self, prompt, arguments):
        self._begun = self._request(prompt, arguments, {})

    def serve_what_has_begun(self):
        with rig.patch.object(self, "_request", lambda *_: self._begun):
            self.serve(None)

    def _streamer(self):
        return MagicMock(tree_cache=self.tree)

    def reload_deadline_s(self, tokens):
        return self.controller.storage_backend._deadlines.for_reload(tokens)

    def counted(self, outcome):
        return REGISTRY.get_sample_value("sglang:kvpact_requests_total", {"outcome": outcome}) or 0

    def _end(self, req, key):
        """SGLang makes the last output of a short answer before its tree gets the pages."""
        req.finished_reason = FINISH_LENGTH(1)
        fields = Streamer.build_additional_customized_info(self._streamer(), [req])
        (req.told,) = fields.get("kvpact_error", [""])
        with rig.patch.object(self.tree, "disable", True):
            self.tree._checkpoint_into_tree(req, up_to=len(key))

    def lacks_its_store(self):
        return self.controller.storage_backend.executor.stats().obstacle is not None

    def evict(self):
        self.tree.evict(EvictParams(num_tokens=self.device_pages.size))
        self._await_backups()

    def evict_from_host(self):
        self.tree.evict_host(self.host.size)

    def query_a_slow_store(self, count):
        """How long so many requests wait, if each match takes as long as it may."""
        executor, waits_s = self.controller.storage_backend.executor, []
        match = executor.match

        def slow_match(*arguments, deadline_s, **options):
            waits_s.append(deadline_s)
            time.sleep(deadline_s)
            return match(*arguments, deadline_s=0, **options)

        executor.match = slow_match
        self._query(count)
        return sum(waits_s)

    def query_a_store_that_takes(self, match_s, count):
        """How long the last of so many requests waits."""
        executor, began = self.controller.storage_backend.executor, time.monotonic()
        match = executor.match

        def delayed_match(*arguments, deadline_s, **options):
            time.sleep(delay_s := min(match_s, deadline_s))
            return match(*arguments, deadline_s=deadline_s - delay_s, **options)

        executor.match = delayed_match
        self._query(count)
        return time.monotonic() - began

    def _query(self, count):
        for req, key in [self._request(prompt, None, {}) for prompt in range(count)]:
            self.controller.prefetch(req.cache_request_handle, key, None, [])
        for _ in range(count):
            self.controller.prefetch_hit_queue.get(timeout=rig.REPLY_TIMEOUT_S)

    def _await_backups(self):
        while self.tree.transfers_in_flight():
            self.tree.check_hicache_events()
            time.sleep(0.005)

    def _request(self, prompt, arguments, fields):
        pages = fields.pop("pages", PAGES)
        tokens, rid = array("q", rig._tokens(prompt, pages)), f"request {next(self._requests)}"
        rid, arguments = fields.pop("rid", rid), gather(as_entered(arguments))[0]
        req = rig.Req(rid, "", tokens, rig.SamplingParams(custom_params=arguments), **fields)
        req.init_next_round_input()
        return req, rig.RadixKey.from_req(req, tokens, is_bigram=False)


@pytest.fixture
def server(cluster, store):
    def server(mode="cache", policy="write_through", **extra):
        launch = partial(rig.Replica, cluster.store, ranks=2, rank_class=Rank, extra=extra)
        return cluster.enter_context(launch(hicache_host_memory_mode=mode, policy=policy))

    return server


def found(server, *request, **fields):
    (pages,) = set(server.find(*request, **fields))
    return pages


@pytest.mark.parametrize("mode", ["cache", "buffer_only"])
def test_tenants_share_nothing_through_the_store_or_through_sglangs_own_cache(server, store, mode):
    first, second, own = server(mode), server(mode), server(mode, tenant="acme")
    first.serve(1, ACME), first.serve(2, BOLT)
    assert (found(first, 1, ACME), found(second, 1, ACME), found(own, 1)) == (LOCAL, STORED, STORED)
    for each in (first, second):
        assert found(each, 1, BOLT) == found(each, 1) == COLD
        assert found(each, 1, extra_key=salt_for("acme", None)) == COLD
    assert found(own, 2, BOLT) == COLD
    own.serve(3)
    assert main(["erase", "acme", "--store", store.address, "--yes"]) == 0
    assert found(second, 1, ACME) == found(second, 3, ACME) == COLD
    assert found(second, 2, BOLT) == STORED


def test_retained_pages_outlast_a_flood(cluster, server, store):
    first, keeping, reader = server(), server(retain_s=600), server()
    keeping.serve(3)
    prompt_bytes = store.stats().retained_bytes
    first.serve(1), first.serve(2, {"kvpact_retain_s": 600} | ACME)
    first.serve(4), first.serve(4, {"kvpact_retain_s": 600})  # which SGLang does not back up again
    eventually(lambda: store.stats().retained_bytes == 3 * prompt_bytes)
    Flood(cluster).turn_store_over(5)
    assert found(reader, 1) != STORED
    assert found(reader, 2, ACME) == found(reader, 3) == found(reader, 4) == STORED


def test_pages_are_not_served_after_their_expiry(server):
    first, hasty, reader = server(), server(expire_s=0.5), server()
    soon, late = {"kvpact_expire_s": 0.5}, {"kvpact_expire_s": 600}
    first.serve(1, soon), first.serve(2, late), hasty.serve(3, late)
    time.sleep(0.5)
    assert found(reader, 1, soon) == found(reader, 3, late) == found(reader, 3) == COLD
    assert found(reader, 2, late) == STORED


def test_pages_with_two_copies_outlast_a_node(cluster, server, store):
    other, twice = cluster.node(), {"kvpact_copies": 2}
    server().serve(1, twice), server(copies=2).serve(2)
    assert store.stats().blocks == other.stats().blocks == 2 * PAGES
    reader = server()
    store.kill()
    eventually(lambda: found(reader, 1, twice) == found(reader, 2) == STORED)


def test_a_servers_copies_reach_the_pages_that_it_reloads(cluster, server, store):
    other = cluster.node()
    server().serve(1)
    assert found(server(copies=2), 1) == STORED
    assert store.stats().blocks == other.stats().blocks == PAGES


def test_a_request_with_a_wrong_value_is_served_and_shares_nothing(server, store):
    first = server()
    first.serve(1)
    for arguments in ({"kvpact_tenant": 7}, {"kvpact_retain_s": -1}, {"kvpact_tennant": "acme"}):
        assert all(first.serve(2, arguments))
        assert found(first, 1, arguments) == found(first, 2, arguments) == found(first, 2) == COLD
    assert store.stats().blocks == PAGES
    first.serve(3, extra_key="kvpact:[")
    assert store.stats().blocks == 2 * PAGES


@pytest.mark.parametrize("arguments", [None, ACME])
def test_no_extra_key_passes_the_base_models_pages_off_as_an_adapters(server, arguments):
    first, reader, adapter = server(), server(), rig.LORA.lora_id
    first.serve(1, arguments, extra_key=adapter), first.serve(2, arguments, lora_id=adapter)
    for each in (first, reader):
        assert found(each, 1, arguments, lora_id=adapter) == COLD
        assert found(each, 2, arguments, extra_key=adapter) == COLD
    assert found(reader, 2, arguments, lora_id=adapter) == STORED


@pytest.mark.parametrize(("name", "value"), [("expire_s", 600), ("copies", 2)])
def test_a_requests_term_counts_although_its_server_has_the_same(server, name, value):
    server().serve(1)
    assert found(server(**{name: value}), 1, {f"kvpact_{name}": value}) == COLD


def test_write_back_stores_nothing_of_a_tenant_after_its_erasure(server, erase):
    first, reader = server(policy="write_back"), server()
    first.serve(1, ACME), first.serve(2, BOLT), first.serve(3)
    erase("acme")
    first.evict()
    assert found(reader, 1, ACME) == COLD
    assert found(reader, 2, BOLT) == found(reader, 3) == STORED


def test_a_request_may_come_again_under_its_own_id(server):
    first, reader = server(), server()
    first.serve(1, rid="same")
    assert [found(reader, 1, rid="same") for _ in range(3)] == [STORED] * 3


def test_pages_behind_a_lost_prefix_are_retained(server, store, erase):
    first, keep = server(), ACME | {"kvpact_retain_s": 600}
    first.serve(1, ACME, pages=3), first.serve(2, ACME, pages=3)
    erase("acme")
    first.serve(3, keep, pages=3)
    page_bytes = eventually(lambda: store.stats().retained_bytes) // 3
    first.serve(1, keep)
    first.serve(2, ACME), first.serve(2, keep)
    eventually(lambda: store.stats().retained_bytes == (3 + 2 * (PAGES - 3)) * page_bytes)


def test_the_first_request_of_a_generation_retains_its_pages(server, store):
    first, second = server(), server()
    second.serve(1)
    first.name_weights("ckpt-2"), second.name_weights("ckpt-2")
    first.serve(1)
    second.serve(1, {"kvpact_retain_s": 600})  # which neither prefetches nor backs up
    eventually(lambda: store.stats().retained_bytes)


def test_older_pages_keep_their_time_and_new_ones_get_the_servers_expiry(server):
    lasting, hasty = server(), server(expire_s=0)
    lasting.serve(1, pages=5)
    assert found(hasty, 1) == (0, 5)
    assert hasty.end(1, None) == [OUTLASTED] * 2  # by what its prefetch has found
    hasty.serve(1)
    assert found(server(), 1) == (0, 5)
    assert hasty.serve(2) == [""] * 2
    assert hasty.counted("outlasted") == [2, 0]


def test_a_backup_takes_pages_that_outlast_as_stored(server):
    lasting, hasty = server(), server(expire_s=600)
    lasting.backup([1], 5, "first")
    assert hasty.backup([1], PAGES, "second") == [[PAGES]] * 2
    assert [each["outlasts"] for each in hasty.reasons()] == [5, 5]  # so nothing was repeated
    assert hasty.end(1, None) == [OUTLASTED] * 2
    assert found(lasting, 1) == STORED


def test_only_a_shorter_expiry_is_outlasted(server):
    server(expire_s=600).serve(1)
    for expire_s, error in [(600, ""), (6000, ""), (60, OUTLASTED)]:
        other = server(expire_s=expire_s)
        assert (found(other, 1), other.end(1, None)) == (STORED, [error] * 2)


def test_pages_no_longer_outlast_once_they_are_stored_anew(server, erase):
    lasting, hasty = server(tenant="acme"), server(tenant="acme", expire_s=600)
    lasting.serve(1)
    assert (found(hasty, 1), hasty.end(1, None)) == (STORED, [OUTLASTED] * 2)
    erase("acme")
    assert (found(hasty, 1), hasty.serve(1)) == (COLD, [""] * 2)


def test_the_first_answer_to_a_short_prompt_is_told_too(server):
    server().serve(1)
    assert server(expire_s=600).ask_as_the_scheduler_does(1, 2) == [OUTLASTED] * 2


@open_bug("K1326")
def test_a_twin_that_another_server_stores_after_the_prefetch_is_told_of(server):
    lasting, hasty = server(), server(expire_s=600)
    assert found(hasty, 1) == COLD
    lasting.serve(1)
    told = hasty.serve(1)
    assert hasty.end(1, None) == [OUTLASTED] * 2  # as its backup has found
    promised(told == [OUTLASTED] * 2)


def test_an_embedding_is_told_what_only_the_scheduler_knows(server):
    server().serve(1)
    hasty = server(expire_s=600)
    assert (found(hasty, 1), hasty.embed(1), hasty.embed(2)) == (STORED, [OUTLASTED] * 2, [""] * 2)
    assert all("requires" in error for error in server(require_tenant=True).embed(1))


@pytest.mark.parametrize("mode", ["cache", "buffer_only"])
def test_a_request_from_before_an_erasure_is_not_stored_after_it(server, store, erase, mode):
    first, reader = server(mode), server()
    first.begin(1, ACME)
    erase("acme")
    first.serve_what_has_begun(), first.serve(2, ACME)
    assert (found(reader, 1, ACME), found(reader, 2, ACME)) == (COLD, STORED)
    assert store.stats().blocks == PAGES


def test_a_requests_retention_holds_if_it_is_shorter_than_its_servers(server, store):
    keeping, never = server(retain_s=600), {"kvpact_retain_s": 0}
    keeping.serve(1, never)
    assert found(server(retain_s=600), 1, never) == STORED
    assert (store.stats().blocks, store.stats().retained_bytes) == (PAGES, 0)
    keeping.serve(2)
    assert store.stats().retained_bytes


@pytest.mark.parametrize("field", ["input_embeds", "positional_embed_overrides"])
def test_a_request_with_embeddings_of_its_own_does_not_use_the_store(server, store, field):
    server().serve(1)
    other, embeddings = server("buffer_only"), {field: [[1.0]]}
    assert (found(other, 1, **embeddings), other.serve(2, **embeddings)) == (COLD, [""] * 2)
    assert store.stats().blocks == PAGES


def test_a_server_can_require_a_tenant(server, store):
    strict = server(require_tenant=True)
    assert all("requires" in error for error in strict.serve(1))
    assert (found(strict, 1), store.stats().blocks) == (COLD, 0)
    assert strict.serve(1, ACME) == [""] * 2 and found(strict, 1, ACME) == LOCAL


def test_a_retention_outlasts_a_pause_of_the_store(server, store):
    server().serve(1)
    second = server(retain_s=600)
    store.pause()
    eventually(lambda: found(second, 2) == COLD and all(second.lacks_its_store()))
    second.end(1, None)
    time.sleep(1)
    store.resume()
    eventually(lambda: store.stats().retained_bytes, 30)


LONG_PROMPT = [f"{page:064x}" for page in range(1024)]


def attempts_after(hits, caplog):
    """At a retention, until it is repeated or given up, after so many others have failed."""
    terms, tried = EngineTerms(retain_s=3), Counter()
    # Every attempt fails, as in a fault.
    amendments = Amendments(None, terms, lambda version: tried.update([version]))
    for turn in range(hits):
        amendments.add("of the hits", LONG_PROMPT, terms, str(turn))
        if turn % 1000 == 0:
            eventually(lambda turn=turn: tried["of the hits"] > turn)
    amendments.add("of the other", ["ffff"], terms, "other")
    eventually(lambda: tried["of the other"] or "too many" in caplog.text)
    eventually(lambda: tried["of the other"] > 1 or "have not got" in caplog.text, 30)
    amendments.close()
    return tried["of the other"]


def test_hits_of_one_prompt_leave_room_for_another_requests_retention(caplog):
    assert attempts_after(300, caplog) > 1


def test_a_retention_is_tried_however_many_have_failed(caplog):
    assert attempts_after(MAX_OWED_PAGES // len(LONG_PROMPT), caplog)


def test_repeats_leave_the_scheduler_its_time():
    terms, tried = EngineTerms(retain_s=3), []
    amendments, began = Amendments(None, terms, tried.append), time.monotonic()
    for turn in range(2000):
        amendments.add("version", LONG_PROMPT, terms, str(turn))
    eventually(lambda: len(tried) > 2000 + 128)
    amendments.close()
    assert len(tried) - 2000 <= 128 * (time.monotonic() - began)


def test_any_number_of_retentions_wait_for_their_backups(server, store):
    first, second = server(), server()
    for prompt in range(200):
        first.end(prompt, {"kvpact_retain_s": 600})
    time.sleep(0.5)
    second.serve(199)
    eventually(lambda: store.stats().retained_bytes, 15)


def test_a_long_reload_has_as_long_as_its_computing_would_take(server):
    engine = server(deadline_margin_s=1, prefetch_timeout_per_ki_token=0.5)
    assert engine.reload_deadline_s(100 << 10) == [51] * 2


def test_no_request_waits_out_the_deadlines_of_those_before_it(server):
    assert max(server(deadline_margin_s=0.5).query_a_slow_store(20)) < 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K723")
def test_nor_does_it_wait_for_many_matches_that_are_each_in_time(server):
    assert max(server(deadline_margin_s=2).query_a_store_that_takes(0.25, 30)) < 6


def test_stored_pages_are_retained_at_once_although_later_ones_never_come(
    server, store, monkeypatch
):
    monkeypatch.setattr("kvpact.adapters.sglang.amendments.BACKUP_GAPS_S", (600,))
    first = server()
    first.serve(1, pages=3)
    first.end(1, {"kvpact_retain_s": 600})
    eventually(lambda: store.stats().retained_bytes)


def test_write_back_stores_no_page_of_an_earlier_generation(server):
    first, reader = server(policy="write_back"), server()
    first.serve(1)
    first.name_weights("ckpt-2"), reader.name_weights("ckpt-2")
    first.serve(2), first.evict()
    assert (found(reader, 1), found(reader, 2)) == (COLD, STORED)


def test_a_request_stores_no_page_of_an_earlier_generation(server):
    first, reader = server(policy="write_back"), server()
    first.serve(1)
    first.name_weights("ckpt-2"), reader.name_weights("ckpt-2")
    is_computed_again = found(first, 1) != LOCAL
    first.serve(1)
    assert is_computed_again or found(reader, 1) == COLD


def test_a_page_of_an_earlier_generation_is_stored_once_it_is_computed_again(server):
    first, reader = server(policy="write_back"), server()
    first.serve(1)
    first.name_weights("ckpt-2"), reader.name_weights("ckpt-2")
    first.serve(1)
    assert found(reader, 1) == COLD
    first.evict(), first.evict_from_host()
    first.serve(1)
    assert found(reader, 1) == STORED
