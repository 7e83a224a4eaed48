# K881: SGLang's recipe forecasts no hit for a request that names an expiry

State: Open

An independent test of the connectors found it. A router was told of 0 tokens where 768 were reloaded. An empty `cache_salt` did the same.

**Cause.** Such a request's expiry and copies are part of its pages' hashes, and a recipe cannot be given them.

**Fix.** Only the empty salt is fixed. The rest needs new arguments for `hashes` and the gateway, and the server's own terms in its recipe, which routers of 0.10 would refuse.

**Test.** `tests/engines/test_sglang_recipe.py`, expected to fail.

**Cost.** None.
