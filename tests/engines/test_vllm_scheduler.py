"""The connector under vLLM's real scheduler. The rig's model fails on any wrong block."""

import random
import signal
import time

import pytest
from cluster import StoreNode, eventually
from engines.vllm_rig import BLOCK, SAMPLED, adapter_path, image
from vllm import SamplingParams
from vllm.lora.request import LoRARequest
from vllm.v1.kv_cache_layout import KVCacheLayout
from vllm.v1.request import RequestStatus

from kvpact import Kind
from kvpact.adapters.vllm import operations

PROMPT = list(range(100, 100 + 20 * BLOCK + 5))
PREFIX = 20 * BLOCK
SLICE_BYTES = 3072


def is_reloading(request):
    return request.status == RequestStatus.WAITING_FOR_REMOTE_KVS


@pytest.mark.parametrize("overlap", [False, True])
def test_a_second_engine_reloads_prompt_and_answer(start, overlap):
    first, second = start(ranks=8, overlap=overlap), start(ranks=8, overlap=overlap)
    assert first.generate(PROMPT, new_tokens=40) == 0
    assert second.generate([*PROMPT, *[SAMPLED] * 40, 1, 2, 3]) == PREFIX + 2 * BLOCK


@pytest.mark.parametrize("layout", [layout.name for layout in KVCacheLayout])
def test_every_cache_layout(start, layout):
    start(cache={"layout": layout}).generate(PROMPT)
    assert start(cache={"layout": layout}, blocks=150).generate(PROMPT) == PREFIX


@pytest.mark.parametrize(("ours", "theirs"), [("LBNHC", "LBHNC"), ("BLNHC", "BLHNC")])
def test_layouts_of_the_same_shape_share_nothing(start, monkeypatch, ours, theirs):
    monkeypatch.setattr("engines.vllm_rig.HEADS", BLOCK)
    start(cache={"layout": ours}, pool_size="4MiB").generate(PROMPT)
    assert start(cache={"layout": theirs}, pool_size="4MiB").generate(PROMPT) == 0


def test_latent_attention_is_stored_once_and_only_if_the_ranks_agree(start, store):
    first, second = (start(ranks=4, cache={"max_tp_shards": 1}) for _ in "ab")
    first.generate(PROMPT)
    assert store.stats().used_bytes == 20 * SLICE_BYTES
    assert second.generate(PROMPT) == PREFIX
    first.ranks[3].shard = 1  # from now on the model gives this rank other bytes
    first.generate(PROMPT[::-1])
    assert second.generate(PROMPT[::-1]) == 0


def test_the_last_token_is_always_computed(start):
    start().generate(PROMPT)
    assert start().generate(PROMPT[:PREFIX]) == PREFIX - BLOCK


def test_a_reload_follows_a_local_hit_and_nothing_is_sent_twice(start, store):
    first, second = start(), start()
    second.generate(PROMPT[: 5 * BLOCK + 1])
    assert first.generate(PROMPT) == 5 * BLOCK
    assert second.generate(PROMPT) == PREFIX
    stats = store.stats()
    assert (stats.slices_in, stats.slices_out) == (2 * 20, 2 * (5 + 15))


def test_a_prefix_longer_than_the_pool(start):
    start().generate(PROMPT)
    assert start(pool_size=3 * SLICE_BYTES).generate(PROMPT) == PREFIX


def test_a_prefix_longer_than_one_match(start, monkeypatch):
    monkeypatch.setattr("kvpact.adapters.vllm.chains.MAX_KEYS", 7)
    start().generate(PROMPT)
    assert start().generate(PROMPT) == PREFIX


def test_matches_beyond_the_limit_wait_their_turn(start, monkeypatch):
    monkeypatch.setattr(operations, "MAX_MATCH_BLOCKS", 30)
    first, second = start(), start()
    for salt in "abc":
        first.generate(PROMPT, cache_salt=salt)
    requests = [second.add(PROMPT, cache_salt=salt) for salt in "abc"]
    with second.replies_held():
        second.run(until=lambda: second.operations.total())
        for _ in range(5):
            second.step()
        assert second.operations.total() == 1
    second.run()
    assert [second.reused[request.request_id] for request in requests] == [PREFIX] * 3


@pytest.mark.parametrize("is_twin_sent", [False, True])
def test_requests_that_fill_blocks_in_one_step_share_operations(start, is_twin_sent):
    first, second = start(), start()
    if is_twin_sent:  # as a spare key is
        first.planner._operations.sent.count_leading = lambda *_: 0
    prompts = [[token] * (BLOCK + 1) for token in (1, 2, 3, 3)]
    requests = [first.add(prompt, new_tokens=BLOCK + 5) for prompt in prompts]
    with first.requests_held():
        first.run(until=lambda: all(map(first.is_matched, requests)))
    first.run()
    # Twice, and the twin's key goes on its own.
    assert first.operations[Kind.OFFLOAD] == 2 * (1 + is_twin_sent)
    for prompt in prompts[:3]:
        assert second.generate([*prompt, *[SAMPLED] * BLOCK]) == 2 * BLOCK


def test_a_prompt_shorter_than_a_block_is_offloaded_as_it_grows(start):
    first = start()
    request = first.add([1, 2, 3], new_tokens=2000)
    first.run(until=lambda: first.operations[Kind.OFFLOAD])
    first.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
    first.run()
    assert start().generate([1, 2, 3, *[SAMPLED] * BLOCK]) == BLOCK


def test_roles(start):
    start(role="kv_consumer").generate(PROMPT)
    assert start(role="kv_producer").generate(PROMPT) == 0
    assert start(role="kv_producer").generate(PROMPT) == 0
    assert start(role="kv_consumer").generate(PROMPT) == PREFIX


def test_a_request_for_prompt_log_probabilities_reloads_nothing(start):
    start().generate(PROMPT)
    assert start().generate(PROMPT, sampling=SamplingParams(max_tokens=1, prompt_logprobs=1)) == 0


def adapter(name, **options):
    return LoRARequest(name, ord(name), adapter_path(name), **options)


@pytest.mark.parametrize(
    ("field", "make", "common"),
    [("cache_salt", str, 0), ("lora_request", adapter, 0), ("mm_features", image, 2 * BLOCK)],
)
def test_request_extras_separate_blocks(start, field, make, common):
    first, second = start(immutable_adapters=True), start(immutable_adapters=True)
    first.generate(PROMPT, **{field: make("a")})
    assert second.generate(PROMPT, **{field: make("b")}) == common
    assert second.generate(PROMPT) == common
    assert second.generate(PROMPT, **{field: make("a")}) == PREFIX


def test_an_adapter_counts_by_its_files_and_not_by_their_path(start, store):
    def reused(weights):
        own = LoRARequest("tuned", 1, adapter_path("one path", weights) if weights else "/absent")
        return start(immutable_adapters=True).generate(PROMPT, lora_request=own)

    assert [reused(each) for each in ("first", "second", "first", None, None)] == [
        0,
        0,
        PREFIX,
        0,
        0,
    ]


@pytest.mark.parametrize(("immutable", "in_place"), [(False, False), (True, True)])
def test_an_adapter_that_may_change_stays_out_of_the_store(start, store, immutable, in_place):
    changing = adapter("a", load_inplace=in_place)
    start(immutable_adapters=immutable).generate(PROMPT, lora_request=changing)
    assert store.stats().slices_in == 0
    start(immutable_adapters=True).generate(PROMPT, lora_request=adapter("a"))
    assert start(immutable_adapters=immutable).generate(PROMPT, lora_request=changing) == 0


def test_steps_go_on_while_a_paused_store_holds_a_match(start, store):
    engine = start()
    running = engine.add(range(10), new_tokens=5)
    engine.run(until=lambda: running.num_output_tokens)
    store.pause()
    waiting = engine.add(PROMPT)
    for _ in range(5):
        engine.step()
    assert running.is_finished() and not waiting.is_finished()
    engine.run()
    assert waiting.num_output_tokens == 1


@pytest.mark.parametrize("fault", [StoreNode.pause, StoreNode.kill])
@pytest.mark.parametrize("local", [0, 3 * BLOCK])
def test_a_store_lost_between_match_and_reload(start, store, fault, local):
    first, second = start(), start()
    second.generate(PROMPT[: local + 1])
    first.generate(PROMPT)
    request = second.add(PROMPT)
    second.run_until_matched(request)
    fault(store)
    second.run()
    assert (request.num_output_tokens, second.reused[request.request_id]) == (1, local)


def test_a_reload_cut_short_keeps_its_leading_blocks(start, store):
    start().generate(PROMPT)
    engine = start(pool_size=4 * SLICE_BYTES)  # which moves one block at a time
    engine.before_piece(4, store.kill)
    assert engine.generate(PROMPT) == 4 * BLOCK
    assert (engine.counts["reloaded"], engine.counts["lost"]) == (4, 16)


def test_a_local_hit_that_the_store_lost_is_offloaded_again(start, store):
    first = start()
    first.generate(PROMPT[: 10 * BLOCK + 1])
    store.kill()
    store.start()
    time.sleep(10)  # the promised recovery time
    assert first.generate(PROMPT) == 10 * BLOCK
    assert start().generate(PROMPT) == PREFIX


def test_a_shared_executor_that_freezes_with_its_keeper_hangs_no_request(start):
    start(ranks=3).generate(PROMPT)
    engine = start(ranks=3, deadline_margin_s=3.0)
    request, frozen = engine.add(PROMPT), engine.ranks[0].executor.stats().executor_pid
    engine.run_until_matched(request)
    engine.signal_executors(signal.SIGSTOP, [0])
    engine.run()
    assert request.num_output_tokens == 1  # the model checks each block that it is given
    deadline = time.monotonic() + 10
    engine.evict_local_blocks()
    while engine.generate(PROMPT) != PREFIX:
        assert time.monotonic() < deadline
        engine.evict_local_blocks()
    assert engine.ranks[0].executor.stats().executor_pid != frozen


@pytest.mark.parametrize("frozen", [[2], [0, 1, 2]])
def test_frozen_executors_do_not_hang_requests(start, monkeypatch, frozen):
    monkeypatch.setattr(operations, "STALL_S", 3.0)
    start(ranks=3).generate(PROMPT)
    engine = start(ranks=3, machines=3, deadline_margin_s=3.0)
    request = engine.add(PROMPT)
    engine.run_until_matched(request)
    engine.signal_executors(signal.SIGSTOP, frozen)
    try:
        engine.run()
        assert (request.num_output_tokens, engine.reused[request.request_id]) == (1, 0)
        for first in range(12):  # overwrite the blocks that the reload was meant for
            engine.generate(range(first, first + PREFIX + 1))
    finally:
        engine.signal_executors(signal.SIGCONT, frozen)
    deadline = time.monotonic() + 15
    assert engine.generate(range(11, 11 + PREFIX + 1)) == PREFIX  # late replies spoiled nothing
    while not engine.generate(PROMPT):
        assert time.monotonic() < deadline
        engine.evict_local_blocks()


def test_a_request_aborted_during_its_reload_frees_everything(start, store):
    start().generate(PROMPT)
    engine = start(pool_size=4 * SLICE_BYTES)
    request = engine.add(PROMPT)
    engine.run_until_matched(request)
    with engine.replies_held():
        engine.run(until=lambda: is_reloading(request))
        engine.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
    engine.run()
    assert engine.scheduler.kv_cache_manager.usage == 0
    assert engine.generate(PROMPT) == PREFIX


def test_a_late_hit_is_not_copied_into_blocks_that_were_reused(start):
    start().generate(PROMPT)
    engine = start()
    aborted = engine.add(PROMPT)
    engine.run_until_matched(aborted)
    with engine.replies_held():
        engine.step()
        for rank in engine.ranks:  # the verdict is `hit` before the abort can cancel it
            pieces = rank.connector._worker._transfers.reloads._in_store
            eventually(lambda it=pieces: it and all(p.submission.done() for p in it.values()))
        (blocks,) = engine.scheduler.kv_cache_manager.get_block_ids(aborted.request_id)
        engine.scheduler.finish_requests(aborted.request_id, RequestStatus.FINISHED_ABORTED)
        engine.step()
        heir = engine.add(range(5), new_tokens=1000)
        engine.step()
        assert engine.scheduler.kv_cache_manager.get_block_ids(heir.request_id)[0][0] in blocks
    for rank in engine.ranks:
        reloads = rank.connector._worker._transfers.reloads
        eventually(lambda reloads=reloads: not any(reloads._taken))
    engine.step()  # the model checks the heir's block


@pytest.mark.parametrize("seed", range(10))
def test_random_traffic(start, seed):
    """Shared prefixes, preemptions, aborts, small pools, killed executors, rolling updates."""
    rng = random.Random(seed)
    options = {"blocks": 130, "overlap": seed % 2 == 1, "follow_weight_version": True}
    if seed >= 6:
        options["cache"] = {"windows": [3 * BLOCK + 5, None] * 3}
    engines = [start(ranks=3, pool_size=rng.randint(8, 60) * SLICE_BYTES, **options) for _ in "ab"]
    stems = [[rng.randrange(1000) for _ in range(30 * BLOCK)] for _ in range(12)]
    live = []
    for turn in range(600):
        engine, draw = rng.choice(engines), rng.random()
        if turn in (300, 400):
            engine = engines[turn == 400]
            engine.run()
            engine.load_weights("second")
            engine.name_weights("second")
        elif turn == 550:
            engine.signal_executors(signal.SIGKILL, [rng.randrange(3)])
        elif draw < 0.2:
            prompt = rng.choice(stems)[: rng.randint(1, 30 * BLOCK)]
            live.append(
                (engine, engine.add(prompt, rng.randint(1, 40), cache_salt=rng.choice([None, "s"])))
            )
        elif draw < 0.24 and live:
            owner, request = live.pop(-rng.randint(1, min(3, len(live))))
            owner.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
        engine.step()
    for engine in engines:
        engine.run()
        assert engine.scheduler.kv_cache_manager.usage == 0
        assert not engine.planner._chains
        assert not any(engine.planner._operations._taken)
    assert all(request.num_output_tokens == request.max_tokens for _, request in live)
    assert sum(engine.operations[Kind.RELOAD] for engine in engines) > 0
