# K1280: SGLang answered a request with overridden embeddings from the plain tokens' pages

**Found by** an independent test of the engines.

**How it showed.** In the mode `buffer_only`, `/v1/score` with `query_embed_overrides` gave exactly the plain prompt's scores, once that prompt was stored.

**Cause.** SGLang keeps such a request off its tree, but prefetches for it. No page's hash covers the embeddings, and the adapter gave the request the usual key.

**Fix.** A request with overrides or with `input_embeds` gets a random key, which the backend neither reads nor writes.

**Test.** `test_a_request_with_embeddings_of_its_own_does_not_use_the_store` in `tests/engines/test_sglang_terms.py`.
