# K306: With asynchronous scheduling, a reset of running requests fails

**Found by** an independent test of the engine adapters.

**How it shows.** On a busy server, `/reset_prefix_cache?reset_running_requests=true` answered 500 in 17 of 17 tries.
Without a connector it succeeds.

**Cause.** With any connector that loads, vLLM frees a preempted request's blocks only after the steps in flight have
ended, so that no load can race their writes. Its reset preempts the requests, and expects the blocks to be free at once.

**Not attempted.** Freeing them early from the connector would bring back the race that vLLM guards against. The reset
would have to wait for those steps, which is a change to vLLM. A pause does wait for them.

**Test.** `test_running_requests_can_be_reset_under_asynchronous_scheduling` in `tests/engines/test_vllm_waits.py`,
expected to fail.
