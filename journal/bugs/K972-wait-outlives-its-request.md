# K972: a wait for a prefill outlives its request, and keeps an idle engine stepping

State: Fixed

In an independent test a decoder's client hung up while its prefill never came. The idle engine used about a core until the wait of 10 s was over.

**Cause.** A request's end cancelled no match, and vLLM steps for as long as the connector has a call open.

**Fix.** The scheduler cancels the waiting match when its request ends, or begins a new chain. If the request has computed blocks meanwhile, it matches once more, without waiting, to get their keys. That replaces the rule which let other requests' offloads pass such a request's.

**Test.** `tests/engines/test_vllm_remote.py`: `test_a_wait_ends_with_its_request` and `test_a_request_that_has_run_during_its_wait_still_stores_its_blocks`.
