# K105: Requests that spanned an adapter's swap were stored under the old adapter

Found by an independent test of the vLLM connector. After `load_inplace` on one server, another gave
wrong answers for the old adapter.

**Cause.** A hash covers an adapter's name and path, but workers pick its weights by its id, which
the swap keeps.

**Fix.** The connector watches `add_lora` and every request. An id that has had two paths, or a load
in place, uses the store no more, from that step on (`inputs.py`). Its blocks are not sound (K43),
so no later local hit stores them. With adapters on the media encoder, the same goes for a name, by
which vLLM keeps embeddings.

**Test.** In tests/engines/test_vllm_provenance.py:
`test_nothing_that_is_computed_after_a_swap_is_stored_for_the_old_adapter`.

**Cost.** A swapped id shares nothing until the adapter is loaded under a new one. The identity has
a new edition, so what earlier releases stored is not served, and caches start empty once.
