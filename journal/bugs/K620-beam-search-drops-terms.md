# K620: a beam search is stored with no tenant or expiry

State: Fixed

An independent test of the vLLM connector found it. Another tenant reloaded its blocks, and they outlasted their expiry and `kvpact erase`.

**Cause.** vLLM makes new sampling parameters for each beam, without `extra_args`. The connector took no arguments for no tenant.

**Fix.** A plugin reads the terms from the HTTP body, and puts them on each of the engine's requests with a mark. A request without the mark uses no cache. Carrying them in `cache_salt` would not do, since scoring drops that too.

**Test.** `tests/engines/test_vllm_endpoints_generation.py::test_a_beam_search_keeps_its_tenant`

**Cost.** Each body is parsed twice. A server with the Rust frontend no longer starts. What earlier releases stored without a tenant stays until its generation is retired.
