# K632: an expiry misses the blocks of a partial reload

State: Fixed

An independent test of the vLLM connector found it. A request reloaded 10 of 15 blocks, and those 10 outlived its time.

**Cause.** Giving up the reload moved the mark of what was still to be offloaded past them.

**Fix.** As for [K628](K628-expiry-dropped-under-load.md). For copies, that mark now only moves back.

**Test.** `tests/engines/test_vllm_amendments.py::test_the_blocks_of_a_partial_reload_get_the_expiry`

**Cost.** None beyond that.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
