"""Random traffic under pauses, resets and updates. The rig's model fails on a wrong block."""

import math
import random

import pytest
from engines.vllm_rig import BLOCK
from vllm import SamplingParams
from vllm.v1.core.sched.interface import PauseState
from vllm.v1.core.sched.request_queue import SchedulingPolicy
from vllm.v1.request import RequestStatus

CACHES = [
    {},
    {"windows": [3 * BLOCK + 5, None]},
    {"windows": [3 * BLOCK, None], "head_size": [8, 16]},
]


def interrupt(engine, rng):
    scheduler = engine.scheduler
    scheduler.set_pause_state(PauseState.PAUSED_NEW)
    engine.run()
    if rng.random() < 0.5:
        engine.core()._reset_caches()
    if rng.random() < 0.5:
        engine.weights = rng.choice(["first", "second"])
    engine.core().collective_rpc("sync_from_trainer")
    scheduler.set_pause_state(PauseState.UNPAUSED)


@pytest.mark.parametrize("seed", range(6))
def test_every_request_ends_on_right_blocks_and_all_of_them_are_sound(start, seed):
    rng, limits = random.Random(seed), {"max_tokens": 32 * BLOCK, "step_tokens": 6 * BLOCK}
    options = {"blocks": 70, "overlap": seed % 2 == 1, "cache": CACHES[seed % 3], "engine": limits}
    engines = [start(pool_size=rng.randint(16, 60) * 3072, **options) for _ in "ab"]
    for engine in engines:
        engine.scheduler.policy = SchedulingPolicy.PRIORITY
        engine.scheduler.scheduler_reserve_full_isl = False
        engine.scheduler.scheduler_config.long_prefill_token_threshold = 2 * BLOCK
    stems = [[rng.randrange(1000) for _ in range(28 * BLOCK)] for _ in range(8)]
    live = []
    for _ in range(1000):
        engine, draw = rng.choice(engines), rng.random()
        if draw < 0.08:
            scoring = 1 if rng.random() < 0.1 else None
            sampling = SamplingParams(
                max_tokens=rng.randint(1, 40), ignore_eos=True, prompt_logprobs=scoring
            )
            prompt = rng.choice(stems)[: rng.randint(1, 28 * BLOCK)]
            live.append((engine, engine.add(prompt, sampling=sampling, priority=rng.randrange(3))))
        elif draw < 0.09 and live:
            owner, request = live.pop(-rng.randint(1, min(3, len(live))))
            owner.scheduler.finish_requests(request.request_id, RequestStatus.FINISHED_ABORTED)
        elif draw < 0.11:
            interrupt(engine, rng)
        engine.step()
        for request in engine.scheduler.running:
            assert engine.planner._provenance.sound_prefix(request.request_id) == math.inf
    for engine in engines:
        engine.run()
        assert engine.scheduler.kv_cache_manager.usage == 0
        assert engine.scheduler._inflight_prefill_reserved_blocks() == 0
        assert not engine.planner._reloads._parked
    assert all(request.num_output_tokens == request.max_tokens for _, request in live)
    assert sum(engine.counts["reloaded"] for engine in engines) > 0
