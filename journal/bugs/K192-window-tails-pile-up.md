# K192: With sliding windows, finished requests piled up for a slow store

**Found by** an independent test of the engine adapters.

**How it showed.** With a cache of 120 blocks, 200 requests left a backlog of 5,012, nearly all fillers.

**Cause.** A finished request is given up once vLLM has evicted its next block, and a filler is never evicted.

**Fix.** Fillers are offloaded only while the real block after them is still in vLLM's cache.

**Test.** `test_the_tails_that_wait_for_a_slow_store_are_bounded_by_vllms_cache` in
`tests/engines/test_vllm_waits.py`.

**Cost.** None.
