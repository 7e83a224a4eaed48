# K622: most of SGLang's endpoints store with no tenant

State: Fixed

An independent test of the SGLang backend found it. On `/v1/responses`, `/v1/messages` and `/generate`, one tenant hit another's pages.

**Cause.** Only two endpoints pass `custom_params` on.

**Fix.** As for [K620](K620-beam-search-drops-terms.md). If the top of the body and `sampling_params` differ in a term, the request uses no cache.

**Test.** `tests/engines/test_sglang_endpoints.py::test_an_erasure_reaches_what_any_endpoint_has_stored`

**Cost.** Each body is parsed twice. A server without the plugin, or with the Rust server, no longer starts.
