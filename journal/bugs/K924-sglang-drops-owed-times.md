# K924: a busy SGLang server drops the times that it owes during a fault

State: Open

An independent test of K909's fix found it. With pages of one token, 70 hits of one prompt during a pause of 30 s filled the queue. The next request's expiry was dropped, and its pages were served after their time.

**Cause.** At most 262,144 pages are owed, and each request counts all its own, although others have the same.

**Left to try.** Owe each page once, in a tree. No attempt was made. Before K909's fix every such time was lost.

**Test.** `tests/engines/test_sglang_terms.py::test_hits_of_one_prompt_leave_room_for_another_requests_expiry`, expected to fail.
