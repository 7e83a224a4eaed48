# K913: a vLLM server's expiry misses blocks that it computes again during a fault

State: Fixed

An independent test of the connectors found it. Six prompts were computed while Valkey was paused, and kept their longer time.

**Cause.** A match that could not reach the store counted as having found all hits.

**Fix.** After such a match the time is owed to the whole prompt.

**Test.** `tests/engines/test_vllm_amendments.py::test_a_servers_own_expiry_reaches_blocks_that_its_match_could_not`

**Cost.** More repeated lookups during a fault.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
