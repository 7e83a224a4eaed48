# K98: Reload deadlines added up

Found by an independent test of the vLLM connector. Five requests waited 10 to 48 s on an idle
engine.

**Cause.** A reload's clock began only when it was first in line for the pool.

**Fix.** It begins when the worker gets the order.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_the_deadlines_of_reloads_that_wait_for_the_pool_do_not_add_up`.

**Cost.** A reload that waits long for the pool is now cut short, and recomputed.
