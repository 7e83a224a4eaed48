# K805: a server without the plugin starts, and caches nothing

State: Fixed

An independent review of the adapters' fixes found it. With `VLLM_PLUGINS` and two other flags, no prompt hit any cache.

**Cause.** After the fix for K620 no request had its mark, and nothing checked for that at the start.

**Fix.** The start is refused, with the fix.

**Test.** `tests/engines/test_vllm_terms.py::test_a_server_that_would_not_load_the_plugin_is_refused`

**Cost.** Such a server must name `kvpact` in `VLLM_PLUGINS`.
