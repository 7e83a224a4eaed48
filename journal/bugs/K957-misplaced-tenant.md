# K957: a tenant in the wrong field of a request is ignored

State: Fixed

An independent test put `kvpact_tenant` at the top of the body, as the OpenAI client's `extra_body` does, and in the other engine's field. Both engines took the request as nobody's. After `kvpact erase`, a stranger reloaded its whole prompt.

**Cause.** The entrance read one field, and looked for stray names only in a body that was no JSON object. The engines accept unknown fields in silence.

**Fix.** [Any name that mentions kvpact and that nothing reads is a mistake](../unread-fields.md). The request uses no cache, and its answer says why, now in SGLang and beside other connectors too. A server can require a tenant.

**Test.** `tests/engines/test_entrance.py`, and the tests of a misplaced or a required tenant in `test_vllm_terms.py`, `test_vllm_endpoints_generation.py`, `test_sglang_terms.py` and `test_sglang_endpoints.py`.
