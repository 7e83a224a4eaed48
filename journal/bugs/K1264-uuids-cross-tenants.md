# K1264: A program that calls vLLM itself, or a proxy with an encoder, let one tenant be answered about another's image

**Found by** a review of the manual's caveats.

**How it showed.** The manual had both as caveats. Two tenants that used one `uuid` shared it.

**Cause.** Such a program renders a prompt before it names the tenant. And an encoder's hashes must reach the engine unchanged.

**Fix.** A rendered `uuid` carries a claim, which is checked once the tenant is known. With `ec_transfer_params`, a tenant's hashes must be digests, which the render server now gives. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** `test_a_program_that_calls_the_engine_gets_no_other_tenants_media`, and the two tests of encoders, in `tests/engines/test_vllm_media.py`. No real encoder server has run.
