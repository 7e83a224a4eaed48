# K914: SGLang's retention is lost in a short fault

State: Fixed

An independent test of the connectors found it. A request ended while its node was paused for 3 s, and nothing was retained.

**Cause.** It was tried once.

**Fix.** See [K909](K909-sglang-expiry-lost-in-a-fault.md).

**Test.** `tests/engines/test_sglang_terms.py::test_a_retention_outlasts_a_pause_of_the_store`

**Cost.** None.
