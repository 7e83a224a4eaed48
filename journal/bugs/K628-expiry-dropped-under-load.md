# K628: a busy server drops a request's expiry

State: Fixed

An independent test of the vLLM connector found it. Half of the stored blocks of eight concurrent requests outlived their `kvpact_expire_s`.

**Cause.** The time travelled with a second offload, which was shed like any other.

**Fix.** A lookup can now carry the times. The scheduler sends a match and such lookups when a request begins to run and when it ends, and repeats them until the store confirms them. A repeat gives the whole time again: counting down would shorten the request's own new blocks too, and fill the store's log after each outage.

What is still owed is lost when the server ends or changes generation, or beyond 262,144 blocks. For copies, see [K802](K802-copies-dropped-under-load.md).

**Test.** `tests/engines/test_vllm_amendments.py`

**Cost.** Two more matches and lookups for a request with an expiry, and one for a request with retention.
