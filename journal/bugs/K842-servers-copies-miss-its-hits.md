# K842: a server's `copies=2` does not reach the blocks that it reloads

State: Fixed

A review of the manual found it (X38). A prompt that another server had stored once kept one copy, however often a server with `copies=2` used it.

**Cause.** Only an offload makes a second copy, and both adapters left a match's hits out of their offloads.

**Fix.** vLLM's connector offloads every block that was not in vLLM's own cache already. SGLang's backend offloads the pages that it has just reloaded, in what is left of the reload's time.

**Test.** `test_a_servers_own_copies_reach_what_another_has_stored` in `tests/engines/test_vllm_amendments.py`, and `test_a_servers_copies_reach_the_pages_that_it_reloads` in `test_sglang_terms.py`.

**Cost.** Only for servers with `copies=2`. In vLLM each reloaded block is copied to the pool once more. In SGLang a reload takes one more call, within its deadline.
