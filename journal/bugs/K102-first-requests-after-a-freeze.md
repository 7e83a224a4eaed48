# K102: The first requests after a long freeze skipped the store

Found by an independent test of the vLLM connector. 20 s after an executor had thawed, a stored
prompt was not reloaded.

**Cause.** Only the end of a step cleared the mark of a stall, and a stalled connector lets the
engine sleep.

**Fix.** An arriving request first takes in the outcomes that are waiting, which clears the mark.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_the_first_request_after_a_long_freeze_uses_the_store`.

**Cost.** None.
