# K909: an SGLang server's expiry is lost in a short fault

State: Fixed

An independent test of the connectors found it. Pages that were computed again during a pause of the store kept their longer time. Under `write_through_selective` that took no fault.

**Cause.** Only a backup or a reload carried the time, and each was tried once.

**Fix.** A request's times go to all its pages when it ends, under both kinds of key, and are repeated for a minute (`adapters/sglang/amendments.py`).

**Test.** `tests/engines/test_sglang_terms.py::test_a_requests_times_outlast_a_pause_of_the_store`, and `test_a_servers_expiry_reaches_pages_that_it_computes_and_does_not_back_up`

**Cost.** A match and two lookups for each request with an expiry, on a thread of their own, and its pages' hashes on the scheduler's. Not timed.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
