"""vLLM counts why its requests missed, and skips reloads while the store is too slow."""

import time

from cluster import eventually
from engines.vllm_rig import BLOCK

from kvpact.adapters import prospects

PREFIX = 20 * BLOCK
PROMPT = list(range(100, 100 + PREFIX + 5))


def test_each_request_that_misses_counts_once(start):
    writer, reader = start(expire_s=0.5), start()
    writer.generate(PROMPT)
    time.sleep(0.5)
    assert reader.generate(PROMPT) == 0
    reader.evict_local_blocks()
    assert reader.generate(PROMPT) == PREFIX
    assert (writer.misses, reader.misses) == ({"never_stored": 1}, {"expired": 1})


def test_hopeless_reloads_are_skipped_until_the_store_is_quick_again(start, monkeypatch):
    start().generate(PROMPT)
    engine = start()
    monkeypatch.setattr(prospects, "FIRST_GAP_S", 3600)
    engine.planner._pace.for_reload = lambda tokens: 0.2 if tokens else 0.0

    def reused():
        engine.evict_local_blocks()
        return engine.generate(PROMPT)

    for late in (20, 40):
        engine.evict_local_blocks()
        engine.run_until_matched(engine.add(PROMPT))
        with engine.replies_held():
            engine.run(until=lambda late=late: engine.counts["late"] == late)
        engine.run()
    del engine.planner._pace.for_reload
    assert [reused(), reused()] == [0, 0]
    assert (engine.counts, engine.misses) == ({"late": 40}, {"too_slow": 2})
    engine.planner._prospects._trial_at = time.monotonic()
    monkeypatch.undo()
    assert reused() == PREFIX // 4
    eventually(lambda: reused() == PREFIX, 30)
