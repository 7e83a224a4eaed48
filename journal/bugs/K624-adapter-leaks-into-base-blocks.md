# K624: blocks of an adapter are stored as the base model's

State: Fixed

An independent test of the vLLM connector found it. A server that had never had an adapter reloaded a prompt, and answered wrongly.

**Cause.** On CPUs, vLLM 0.31's kernels take "no adapter" for the last one if any request of the step has one. The connector looked only at a request's own adapter.

**Fix.** On a CPU, a request without an adapter is unsound from any step that has one with an adapter. That holds for all releases, since only 0.36 was seen to mask such rows. CPU servers with LoRA have a new identity.

**Test.** `tests/engines/test_vllm_provenance.py::test_what_a_cpu_computes_beside_an_adapter_is_not_stored_as_the_base_models`

**Cost.** Those servers start with an empty cache, and store less. vLLM's own answer to such a request is still wrong.
