# K42: A pause kept reloaded blocks of the old weights

Found by an independent test of the vLLM connector. `/pause?mode=wait` and `/sleep` answered 500.
Without clearing, requests were answered from the old weights' blocks after the update.

**Cause.** vLLM 0.31 neither drains nor preempts a request whose reload has come and that does not
run yet. The connector had forgotten it by then.

**Fix.** The connector follows such a request until it runs. Before each step and each reset, one
whose weights or generation are in doubt gives back all its blocks, its local hit too, and is queued
anew (`awaited.py`).

**Test.** In tests/engines/test_vllm_reloads.py:
`test_a_pause_can_clear_the_cache_although_a_reload_has_come`,
`test_a_reload_that_has_come_is_not_used_after_an_update`.

**Cost.** Such a request recomputes its prefix if the weights turn out to be the same. Asking again
was tried and taken out: frequent doubts could starve it. The connector now moves requests between
vLLM's queues.
