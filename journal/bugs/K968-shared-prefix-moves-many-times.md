# K968: requests that share a prefix each reload it, and each offload it

State: Fixed

An independent test asked vLLM for eight samples of a prompt of 64 blocks. The connector offloaded 512 blocks, and later reloaded 512. The hit was slower than the miss, and held seven times as much of vLLM's cache.

**Cause.** vLLM shares a reloaded block only once its reload has ended, and the connector did not look at the reloads that were open. Each request also offloaded whatever its own match had not found.

**Fix.** A request waits if another's reload begins with its next block. It offloads no block that is on its way with the same terms. [The journal](../shared-transfers.md) has the choices. SGLang backs up the nodes of its tree and not requests, and its prefetches are its own; nothing was changed or measured there.

**Test.** `tests/engines/test_vllm_shared_prompts.py`.
