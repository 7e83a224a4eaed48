# K960: `cached_tokens` counts tokens that were computed

State: Fixed

In an independent test on a slow link, an answer had 2,048 `cached_tokens` although 384 had come. Providers bill by that count.

**Cause.** vLLM records the connector's answer when it orders the reload, and does not correct it when the reload falls short.

**Fix.** When the request starts, the connector sets vLLM's counts of its prompt to the tokens that it has then. vLLM's metrics of prompt tokens by source, and what a prefill server tells its decoder, come from the same counts. SGLang counts a request's prefix only when it runs, by its source, and needed no change.

**Test.** `tests/engines/test_vllm_cached_tokens.py`.
