# K790: two tenants' media with one `uuid` are taken for the same

State: Fixed

An independent test of the connectors found it. The second tenant was answered about the first's image, also after all resets and the first's erasure.

**Cause.** vLLM's caches of processed media and of embeddings go by the `uuid` alone.

**Fix.** Each `uuid` is replaced by a digest of it and its tenant. Within a tenant it is still trusted (X30): a request may give a `uuid` and no data, so there is nothing to check it against. The `mm_hashes` of `/inference/v1/generate` are not covered, nor are the tenants of a program that calls the engine itself.

**Test.** `tests/engines/test_vllm_terms.py::test_a_media_uuid_names_the_same_only_for_the_same_tenant`

**Cost.** Blocks that were stored under a `uuid` miss once.
