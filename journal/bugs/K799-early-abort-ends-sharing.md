# K799: an expiry before the first step ends all sharing

State: Fixed

An independent review of the adapters' fixes found it. After a version and an aborted request, a new server neither offloaded nor reloaded.

**Cause.** The fix for K628 took any fingerprint for the workers' greeting, and its match stayed open for good.

**Fix.** Amendments wait until every worker has read its weights.

**Test.** `tests/engines/test_vllm_amendments.py::test_a_retention_that_is_due_before_the_first_step_waits_for_the_workers`

**Cost.** None.
