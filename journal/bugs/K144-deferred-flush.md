# K144: A deferred flush blocked a scheduler

Found by an independent test of the SGLang backend. The flush timed out on one rank, and the other
waited for it for ever.

**Cause.** The hook swapped fingerprints inside the flush, which each rank makes by its own clock.

**Fix.** They are swapped when the request comes (K46). The flush itself asks no other rank.

**Test.** In tests/engines/test_sglang_requests.py:
`test_a_rank_that_flushes_alone_waits_for_no_other`.

**Cost.** None.
