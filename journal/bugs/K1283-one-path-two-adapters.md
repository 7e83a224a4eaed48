# K1283: vLLM servers whose different adapters had one name and path shared blocks

**Found by** an independent test of the engines.

**How it showed.** With `immutable_adapters`, each server had its own adapter at one relative path. The second reloaded 320 tokens, and gave 4 of 4 other tokens than it computes itself.

**Cause.** vLLM hashes the text of an adapter's path, and the connector added nothing.

**Fix.** A digest of the adapter's files goes into its requests' salt. The scheduler reads them once for each adapter. One that is not in a local folder, such as a name on a hub, skips the store.

**Test.** `test_an_adapter_counts_by_its_files_and_not_by_their_path` in `tests/engines/test_vllm_scheduler.py`.
