# K804: streamed input no longer hits vLLM's own cache

State: Fixed

An independent review of the adapters' fixes found it. The same prompt was computed twice.

**Cause.** The fix for K620 marked a request when it got its id, and such pieces get none.

**Fix.** They are marked as they are added.

**Test.** `tests/engines/test_vllm_terms.py::test_a_piece_of_streamed_input_passes_the_entrance`

**Cost.** None.
