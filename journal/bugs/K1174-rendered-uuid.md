# K1174: Behind vLLM's render server, a reused `uuid` gave the earlier image's answer on every server

**Found by** an independent test of the engines.

**How it showed.** A red image went through `vllm launch render` with the `uuid` "1". A blue one with that `uuid`, and with its data, then got 128 tokens from the store on another server, and red's log-probability.

**Cause.** The render server made the `uuid` the media's hash, and `/inference/v1/generate` trusted hashes although their data was in the request.

**Fix.** An item with data is named by a digest of its owner and its data. A hash alone stands for the last data that came with it, or is refused. The plugin now runs in the render server too, and gives digests as hashes. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** `test_a_hash_that_comes_with_its_data_does_not_stand_for_it` in `tests/engines/test_vllm_media.py`.
