# K800: a chat that spans a new generation is no longer offloaded

State: Fixed

An independent review of the adapters' fixes found it. From its third turn on, nothing was stored.

**Cause.** After the fix for K660, the running request went on caching unsound blocks, which later turns hit.

**Fix.** What such a request fills is taken out of the prefix cache at once.

**Test.** `tests/engines/test_vllm_weights.py::test_no_block_passes_from_one_generation_to_the_next_through_vllms_cache`

**Cost.** None.
