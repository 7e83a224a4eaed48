# K184: A step of vLLM waited for the store

**Found by** a review of the places where the manual promises less than the brief.

**How it showed.** When a request arrived, vLLM's scheduler waited for its match, for up to a quarter of the
previous step's time. With the store paused and a step of 2 s, `schedule()` took 0.5 s, and every running request
waited with it. The brief allows 1 ms, and says that scheduling never waits.

**Cause.** The wait was [chosen](../vllm-first-token.md) to save the new request a step.

**Fix.** The scheduler takes in what has come, and never waits. A request whose match is still open sits the step out.

**Test.** `test_a_step_does_not_wait_for_a_match` in `tests/engines/test_vllm_waits.py`. The test that counts
steps now lets the match come first, since it had set the wait to 30 s for the same purpose.

**Cost.** On a busy engine, a request that arrives just before a step starts one step later. On an idle one the
empty step costs about 1 ms. The times to the first token were not taken again.
