# K128: Layers that vLLM leaves out stopped all sharing

Found by an independent test of the vLLM connector. Embedding models and `--language-model-only`
servers never reloaded a block.

**Cause.** `StageMissingLayer` keeps the unused part on the meta device, and the search took that
for an unreadable weight.

**Fix.** The search leaves that part out. vLLM raises if it is ever called.

**Test.** In tests/engines/test_vllm_provenance.py:
`test_a_layer_that_vllm_leaves_out_does_not_count`.

**Cost.** None.
