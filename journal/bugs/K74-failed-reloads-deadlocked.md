# K74: Two failed reloads deadlocked the engine

Found by an independent test of the vLLM connector. With sliding windows and a tight cache, no
request was served any more.

**Cause.** A failed request lets go of all its blocks, but stays first in vLLM's queue of those that
hold some. If it does not fit, vLLM never visits the one behind it, whose blocks it needs.

**Fix.** A request that has kept nothing is moved to the ordinary queue before the next step, as in
K42.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_a_failed_reload_that_does_not_fit_lets_those_behind_it_go_on`.

**Cost.** None.
