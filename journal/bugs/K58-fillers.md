# K58: A filler took a block's key for good

Found by an independent test of the vLLM connector. With sliding windows, every chat on a shared
prompt failed its reload, and counted its blocks as offloaded.

**Cause.** A block that has left its window is stored as a filler, so that the chain has no gap. A
placed key is written once.

**Fix.** The real block has a spare, plain key. A reload that meets fillers asks for their spares in
a second round. If those miss, the request recomputes, and stores just those blocks. Fillers count
as `dropped`.

**Test.** In tests/engines/test_vllm_reloads.py:
`test_a_block_whose_key_a_filler_has_taken_is_stored_once_it_is_recomputed`.

**Cost.** The first request that needs such a block recomputes. Later ones take one more step.
