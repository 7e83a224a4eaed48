# K924: a busy SGLang server drops the times that it owes during a fault

State: Withdrawn

An independent test of K909's fix found it. With pages of one token, 70 hits of one prompt during a pause of 30 s filled the queue. The next request's expiry was dropped, and its pages were served after their time.

**Cause.** At most 262,144 pages were owed, each as a string, and a request that found no room was not tried at all.

**Fix, in part.** Hashes are packed, so four million pages wait for a repeat. As much room again is kept for first attempts, which reach the nodes that are there. Repeats are paced, since their thread takes time from the scheduler's.

**Attempt at the rest.** A form in which requests shared their common pieces was built, and passed its tests. It was dropped: all ranks must make the same calls, so the calls cannot be merged, and by its own pace a long fault would leave hours of repeats. Those could end writes that are newer than their requests. SGLang has no way to tell a client that a time was lost.

**How it ended.** It was not fixed: the promise is withdrawn. [A write's expiry never changes](../fixed-expiries.md), so a server owes none. The queue now holds only retentions. One can still be given up in a long fault, but none is confirmed to a client.

**Test.** `tests/engines/test_sglang_terms.py`: `test_older_pages_keep_their_time_and_new_ones_get_the_servers_expiry` pins the new rule. `test_hits_of_one_prompt_leave_room_for_another_requests_retention` and `test_a_retention_is_tried_however_many_have_failed` cover the queue.

**Cost.** Up to 256 MiB in each rank during a fault. With a full queue, a repeat comes 32 s after the last, and not 5 s.
