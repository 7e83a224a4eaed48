# K912: an SGLang server's expiry misses pages under the other kind of key

State: Fixed

An independent test of the connectors found it. A chat was computed again behind a prompt that had expired, and its earlier write kept its day.

**Cause.** Such a backup has plain keys, and the earlier write had placed ones.

**Fix.** See [K909](K909-sglang-expiry-lost-in-a-fault.md).

**Test.** `tests/engines/test_sglang_terms.py::test_a_servers_expiry_reaches_pages_behind_a_prefix_that_has_expired`

**Cost.** As for K909.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
