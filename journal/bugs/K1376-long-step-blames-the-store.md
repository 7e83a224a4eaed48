# K1376: After a long step, an answer says that the store has not told of its expiry

**Found by** an independent test of the fix for [K1179](K1179-outlasting-goes-untold.md). No release had it.

**How it showed.** A healthy node was 10 ms away, and other requests' prefills made the steps long. Five of five answers with an expiry had a `kvpact_error`. On an idle engine none had.

**Cause.** The store is asked between steps, once the prompt's offloads have ended. The time for its word was counted from the start of that wait. So after a long step the question and the error left together.

**Fix.** That time counts from the question. Such an answer comes one step later.

**Test.** `test_the_store_gets_its_time_although_a_long_step_delays_the_question` in `tests/engines/test_vllm_expiry.py`.
