# K169: An unloaded adapter's image embeddings were stored under its successor

Found by an independent test of the engine adapters. With adapters on the media encoder, a server
that had only ever had v2 answered from v1's embeddings.

**Cause.** vLLM 0.31 keeps an embedding under the adapter's name alone.

**Fix.** With such adapters, requests with media skip the store once their adapter's name has had
two paths (K105).

**Test.** In tests/engines/test_vllm_identity.py:
`test_media_are_not_stored_under_a_name_whose_earlier_adapter_may_have_encoded_them`.

**Cost.** Those requests share nothing until the adapter has a new name or the server restarts.
