# K633: an expiry misses spare keys

State: Fixed

An independent test of the vLLM connector found it. Two blocks of a sliding window stayed, and were reloaded after their time.

**Cause.** Only placed keys were amended.

**Fix.** As for [K628](K628-expiry-dropped-under-load.md): a second lookup names the spare key of each block that has a window.

**Test.** `tests/engines/test_vllm_amendments.py::test_an_expiry_reaches_spare_keys`

**Cost.** With windows, one more lookup, which asks all nodes.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
