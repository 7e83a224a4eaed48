# K1179: An answer did not say that its prompt outlasts its expiry

**Found by** an independent test of the engines.

**How it showed.** In vLLM: behind a twin with no expiry, on every pooling endpoint, and with `prompt_logprobs`, where a new prompt also got a false error. In SGLang: with one token or none, and on embeddings.

**Cause.** vLLM's word was settled at the request's arrival, and was read from an output that pooling does not have. SGLang's was made when the tree got the pages, which is after a short answer has left.

**Fix.** vLLM holds back the first and the last output, and asks the store then. The entrance reads the word before vLLM makes its own output. SGLang judges a request when it builds its output, embeddings included. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** The tests of twins, scores and pooling in `tests/engines/test_vllm_expiry.py`, and those of outlasting and embeddings in `tests/engines/test_sglang_terms.py`.
