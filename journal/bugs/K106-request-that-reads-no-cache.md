# K106: One request for prompt log-probabilities defeated the clearing

Found by an independent test of the vLLM connector. After an update, later requests hit the old
weights' blocks, and the store stayed unused while traffic lasted.

**Cause.** The connector held requests by answering "not known yet", which vLLM overrules for one
that reads no cache. The engine was then never idle.

**Fix.** A held request is also given no blocks.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_a_request_that_reads_no_cache_waits_for_the_clearing_too`.

**Cost.** Such a request waits for the fingerprint, like any other.
