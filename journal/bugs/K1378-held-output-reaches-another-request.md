# K1378: A held output reaches a later request that has the same id

**Found by** an independent test of the fix for [K1179](K1179-outlasting-goes-untold.md). No release had it.

**How it showed.** vLLM ran with `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION=1`, and the node was paused. A client gave up on a request with an expiry, and used its id for another prompt. That answer ended after 15 of 200 tokens, the last two of which were the first request's.

**Cause.** The API server finds an output's request by its id alone. `answers.py` let the outputs go when their wait was over, whoever had the id by then.

**Fix.** A request's arrival drops whatever is held under its id. With that setting, vLLM itself can still give a new request an output that is already on its way.

**Test.** `test_a_held_output_does_not_reach_a_later_request_with_the_same_id` in `tests/engines/test_vllm_expiry.py`.
