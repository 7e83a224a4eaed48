# K196: A pause of vLLM waited until its whole cache had been offloaded

**Found by** an independent test of the engine adapters.

**How it showed.** With a small pool and a slow store, `/pause?mode=abort` took 29 s.

**Cause.** A pause ends once the connector has no work, and all that finished requests had left counted as work.

**Fix.** What is left 2 s into a pause is dropped. Open operations are bounded by the pool.

**Test.** `test_a_pause_does_not_wait_for_all_that_is_left_to_offload` in `tests/engines/test_vllm_waits.py`.

**Cost.** Those blocks are not stored, and are counted as `dropped`.
