# K108: A block that streamed input had rewritten reached the store

Found by an independent test of the vLLM connector. A plain request with a session's transcript hit
the block, and other servers then answered wrongly.

**Cause.** vLLM 0.31 drops a piece's last sampled token and keeps its hash. The session skipped the
store, but nothing marked its blocks.

**Fix.** Only the blocks of a session's first piece are sound (K43).

**Test.** In tests/engines/test_vllm_provenance.py:
`test_a_block_that_streamed_input_has_rewritten_is_not_stored_by_a_later_request`.

**Cost.** A request that hits a session's later blocks offloads only those before them. The identity has a new
edition, so what earlier releases stored is not served, and caches start empty once.
