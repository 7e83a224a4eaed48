"""An answer's `cached_tokens`, by which providers bill, counts what was not computed."""

import pytest
from engines.test_vllm_amendments import PREFIX, PROMPT, failing
from engines.vllm_rig import BLOCK

from kvpact import Kind
from kvpact.protocol import codes


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("code", [codes.DEADLINE, codes.ABSENT], ids=["late", "lost"])
def test_it_counts_what_has_arrived(start, code, overlap):
    start().generate(PROMPT)
    engine = start(overlap=overlap)
    for local, arriving in [(0, 20), (0, 7), (0, 0), (4, 7), (4, 0)]:
        engine.evict_local_blocks()
        engine.generate(PROMPT[: local * BLOCK + 1])
        with failing(Kind.RELOAD, code, after=arriving):
            request = engine.add(PROMPT)
            engine.run()
        stats, reused = engine.prefills[request.request_id], engine.reused[request.request_id]
        assert stats.num_cached_tokens == reused == (local + arriving) * BLOCK
        assert stats.num_external_cached_tokens == arriving * BLOCK
        assert stats.num_computed_tokens == len(PROMPT) - reused


def test_with_windows_a_reload_that_falls_short_counts_for_nothing(start):
    cache = {"windows": [3 * BLOCK, None]}
    start(cache=cache).generate(PROMPT)
    engine = start(cache=cache)
    with failing(Kind.RELOAD, codes.DEADLINE, after=7):
        assert engine.generate(PROMPT) == engine.prefills["r0"].num_cached_tokens == 0
    engine = start(cache=cache)
    assert engine.generate(PROMPT) == engine.prefills["r0"].num_cached_tokens == PREFIX
