# K913: `/v1/messages/render` drops a request's terms

State: Fixed

An independent test of the connectors found it. Other tenants hit the blocks of what it had rendered, also after an erasure.

**Cause.** The rendered request comes back by itself, and vLLM's conversion had left `vllm_xargs` out.

**Fix.** The body's terms are put on the request before it is rendered.

**Test.** `tests/engines/test_vllm_terms.py::test_a_rendered_request_keeps_its_terms`

**Cost.** None.
