# K692: a prefill that reaches a paused decoder is never renewed

State: Fixed

An independent test of the vLLM connector found it. Its blocks were evicted while it queued.

**Cause.** A request that came in a pause or a doubt had no chain until it reached the head of the queue.

**Fix.** Its match goes in the first step after the pause or doubt. Nothing is renewed during a pause.

**Test.** `tests/engines/test_vllm_remote.py::test_a_request_that_came_in_a_pause_has_its_blocks_retained_while_it_queues`

**Cost.** None.
