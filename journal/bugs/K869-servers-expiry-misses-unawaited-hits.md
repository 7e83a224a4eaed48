# K869: a vLLM server's `expire_s` misses the hits that a request did not wait for

State: Fixed

An independent test of the connectors found it. After a hit in vLLM's own cache, or on a producer, blocks with a longer expiry were still served after this server's time.

**Cause.** The expiry was owed for the hits known at the request's first step. The match had not answered by then, and its later hits were left out of the offloads too.

**Fix.** Unless the match has answered, the expiry is owed for the whole prompt.

**Test.** `tests/engines/test_vllm_amendments.py::test_a_servers_own_expiry_reaches_the_hits_that_a_request_did_not_wait_for`

**Cost.** A match and a lookup for each such request.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
