# K623: a client stores the base model's pages as an adapter's

State: Fixed

An independent test of the SGLang backend found it. After a request with the adapter's id as `extra_key`, the adapter answered wrongly on every server.

**Cause.** SGLang joins `extra_key` and the adapter's id with nothing between.

**Fix.** The id is also written into the part of the key that no client can forge. Servers with LoRA have a new identity, so pages that may be spoiled are not served.

**Test.** `tests/engines/test_sglang_terms.py::test_no_extra_key_passes_the_base_models_pages_off_as_an_adapters`

**Cost.** Servers with LoRA start with an empty cache.
