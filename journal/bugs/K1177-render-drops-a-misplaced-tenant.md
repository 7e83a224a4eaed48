# K1177: The render endpoints dropped a misplaced tenant

**Found by** an independent test of the engines.

**How it showed.** A top-level `kvpact_tenant` went through `/v1/completions/render` with no error. After `kvpact erase`, another tenant reloaded 320 of 320 tokens.

**Cause.** Misplaced names were looked for only when a request for the engine was made, and rendering makes none.

**Fix.** A rendered request carries the client's terms, or the mistake, in its `extra_args`. The render endpoint's own answer has the `kvpact_error` too. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** `test_a_render_endpoint_passes_on_the_terms_or_what_is_wrong_with_them` in `tests/engines/test_vllm_media.py`.
