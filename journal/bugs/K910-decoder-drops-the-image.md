# K910: a vLLM 0.31 decode server answers without the request's image

State: Fixed

An independent test of the connectors found it. It took a proxy that forwards the prefill's `prompt_token_ids`.

**Cause.** vLLM then renders nothing, and counts on the connector for all blocks. Without the media their hashes differ, so they missed, and placeholders were computed as text.

**Fix.** A request with media is rendered again, as vLLM 0.36 does. The first form overlooked the images of `/v1/messages`, as an independent test of it showed.

**Test.** `tests/engines/test_vllm_terms.py::test_a_prefills_token_ids_do_not_replace_a_prompt_that_has_media`

**Cost.** That rendering.
