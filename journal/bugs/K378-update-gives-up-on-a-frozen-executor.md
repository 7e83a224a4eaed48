# K378: With a long `peer_timeout_s`, an update of SGLang gave up on a frozen executor

**Found by** an independent test of the engine adapters, on a whole SGLang server.

**How it showed.** With `peer_timeout_s=10` and one executor frozen, the update did not flush, and 8 of 8 later
answers came from the old weights' pages.

**Cause.** The update waited a fixed 10 s, and the executor is replaced after `peer_timeout_s` and 2 s.

**Fix.** The update waits for every call of the backend, since each has its own bound. The 10 s count from the last
one's end. [K371](K371-open-prefetch-holds-the-flush.md) needs this too: SGLang's flush ends the server if a storage
thread does not stop in 60 s.

An independent test of that found that the update hung if the executor's keeper was frozen too. A keeper that has not noticed
its executor's death after `peer_timeout_s` and 2 s is now killed as well.

**Test.** `test_an_update_outlasts_a_frozen_keeper_too`, `test_open_backups_keep_no_update_from_flushing` and
`test_an_update_outlasts_a_query_that_a_frozen_executor_holds` in `tests/engines/test_sglang_stretches.py`.

**Cost.** With a frozen executor, an update starts as late as an open call's deadline, `peer_timeout_s` and 2 s.
