# K660: vLLM's cache carries blocks into the next generation

State: Fixed

An independent test of the vLLM connector found it. With the same weights under a new name, another server reloaded the retired generation's bytes.

**Cause.** A new name gave new keys, but vLLM's cached blocks still counted as sound.

**Fix.** A new generation takes every block out of vLLM's prefix cache, and running requests add none. For SGLang, see [K803](K803-sglang-pages-move-on.md).

**Test.** `tests/engines/test_vllm_weights.py::test_no_block_passes_from_one_generation_to_the_next_through_vllms_cache`

**Cost.** A new name for the same weights costs vLLM's own cache.
