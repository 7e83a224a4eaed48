# K1176: Under `require_tenant`, requests with no tenant shared their media

**Found by** an independent test of the engines.

**How it showed.** One such request sent an image with a `uuid`. Another sent the `uuid` alone, and was answered about that image.

**Cause.** The API process did not know the server's terms, and worked out an owner by rules of its own.

**Fix.** `owner_of` calls the two functions that the scheduler does, with the server's terms. A request that shares nothing gets a random name for each item. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** `test_a_request_that_shares_nothing_shares_no_media` in `tests/engines/test_vllm_media.py`.
