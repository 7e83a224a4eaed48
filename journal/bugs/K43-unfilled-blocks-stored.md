# K43: Blocks that were never computed were stored

Found by an independent test of the vLLM connector. Under priority scheduling, other servers
answered wrongly from a busy server's blocks.

**Cause.** vLLM hashes blocks when it schedules them, and keeps the hashes if it takes the request
out of the step again. The connector trusted every local hit.

**Fix.** A block is sound only if the connector saw it filled, for a request whose earlier blocks
are sound (`provenance.py`). Nothing is offloaded from the first other block on. Blocks that were
hashed and not filled are evicted in that step, so the server's own answers are right too.

**Test.** In tests/engines/test_vllm_provenance.py:
`test_blocks_of_a_request_that_was_taken_out_of_its_step_are_never_used`,
`test_a_block_whose_filling_nobody_saw_is_not_stored`.

**Cost.** One dictionary entry for each cached block, and one look at each block of a local hit. The
identity has a new edition, so what earlier releases stored is not served, and caches start empty
once.
