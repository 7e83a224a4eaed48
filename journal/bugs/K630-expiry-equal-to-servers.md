# K630: vLLM ignores an expiry that equals its server's

State: Fixed

An independent test of the vLLM connector found it. A prompt that another server had stored outlived the request's time.

**Cause.** Stored blocks were amended only if the request's terms differed from the server's.

**Fix.** As for [K628](K628-expiry-dropped-under-load.md), whenever the request names the term. A server's own `expire_s` now reaches its requests' hits too, which ends X38 for expiry.

**Test.** `tests/engines/test_vllm_amendments.py::test_a_servers_own_expiry_reaches_what_another_has_stored`

**Cost.** On a server with `expire_s`, one more match and lookup for each request that hits. Such a server shortens the life of blocks that it shares with others.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
