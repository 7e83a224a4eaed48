# K641: a retracted request is stored with no tenant

State: Fixed

An independent test of the SGLang backend found it. A request with no tenant hit a tenant's prompt and answer, after their expiry and erasure.

**Cause.** A decode server asks the prefill server to compute a retracted request again, and leaves out `custom_params`.

**Fix.** The entrance knows that request by its fields, and it uses no cache. Passing the terms on would need kvpact on the decode servers.

**Test.** `tests/engines/test_sglang_endpoints.py::test_what_a_decode_server_has_computed_again_is_not_stored`

**Cost.** Such a request is computed in full.
