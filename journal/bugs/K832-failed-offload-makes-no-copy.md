# K832: a node's pause leaves a request's blocks with one copy

State: Fixed

An independent review of the fix for K802 found it. A node paused for 3 s while requests asked for two copies of stored prompts. Its loss 20 s later cost most of them.

**Cause.** A request's own offloads counted as its copies once they were issued. And while a node is away, a match gives keys at other places, whose misses passed for confirmations.

**Fix.** Every request with `kvpact_copies: 2` ends with an amendment that makes the copies. For copies and retention, a match that could not reach a block confirms nothing from there on.

**Test.** `tests/engines/test_vllm_amendments.py::test_copies_are_made_once_the_blocks_node_is_back`

**Cost.** The blocks of each such request are read once more.
