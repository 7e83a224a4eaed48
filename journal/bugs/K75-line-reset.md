# K75: One reset of the scheduler's line ended all caching

Found by an independent test of the vLLM connector. After one TCP reset every block was dropped, and
a request could wait for ever.

**Cause.** ZeroMQ loses what is on its way, nothing was repeated, and the scheduler had no bound of
its own on a reload.

**Fix.** Messages are numbered and kept until confirmed. While it waits, the scheduler checks ten
times a second, and both ends repeat what the other lacks. Heartbeats end a silent connection. A
reload with no outcome is abandoned 1 s after its deadline. The line now carries typed msgpack and
no pickles, which is this line's part of K26.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_the_line_brings_each_message_once_and_in_order_through_resets`,
`test_a_request_does_not_wait_for_a_cut_line_and_caching_resumes_after_it`,
`test_the_line_runs_no_code_that_it_is_sent`.

**Cost.** Twenty small frames a second for each worker, while operations are open.
