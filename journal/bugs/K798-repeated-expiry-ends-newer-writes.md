# K798: a repeated expiry ends newer writes

State: Fixed

An independent review of the adapters' fixes found it. While a node was dead, a 15 s old expiry ended retained blocks on healthy nodes.

**Cause.** The fix for K628 repeated all of a request's keys while any was unconfirmed.

**Fix.** Only the unconfirmed keys are repeated. A newer write of one of those still gets the time, once.

**Test.** `tests/engines/test_vllm_amendments.py::test_a_repeat_leaves_newer_writes_of_confirmed_keys_alone`

**Cost.** None.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
