# K621: scoring and pooling are stored with no tenant

State: Fixed

An independent test of the vLLM connector found it. Other tenants hit the text of `/generative_scoring` and `/v1/embeddings`, and `kvpact erase` missed it.

**Cause.** Those endpoints have no `vllm_xargs`, and scoring drops `cache_salt` too.

**Fix.** As for [K620](K620-beam-search-drops-terms.md). The salt is put back at the same place.

**Test.** `tests/engines/test_vllm_endpoints_generation.py::test_scoring_keeps_its_tenant_and_its_salt`

**Cost.** None beyond that.
