# K306: With asynchronous scheduling, a reset of running requests fails

State: Fixed

An independent test of the engine adapters found it. On a busy server, `/reset_prefix_cache?reset_running_requests=true` answered 500 in 17 of 17 tries. Without a connector it succeeds.

**Cause.** With any connector that loads, vLLM frees a preempted request's blocks only after the steps in flight have
ended, so that no load can race their writes. Its reset preempts the requests, and expects the blocks to be free at once.

**Fix.** Before such a reset, the engine plans no more tokens and ends its open steps, as a pause does.

**Test.** `test_running_requests_can_be_reset_under_asynchronous_scheduling` in `tests/engines/test_vllm_waits.py`. `test_vllm_generation.py` does it on a real server with two pipeline stages, since vLLM has no asynchronous scheduling on a CPU.

**Cost.** The reset waits for those steps, and for the connector's open calls.
