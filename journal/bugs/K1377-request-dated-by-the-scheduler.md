# K1377: A request that reaches the scheduler after an erasure stores its prompt, though it came before

**Found by** an independent test of the fix for [K1178](K1178-stored-after-erasure.md), of which it is the rest.

**How it showed.** A tenant was erased during its beam search on vLLM, and afterwards all 6 blocks of its prompt were reloaded. Likewise on SGLang for a request that was sent during `/pause_generation`. Ordinary requests, with several samples too, stored nothing.

**Cause.** A request's age counts from when the scheduler gets it: in `Orders.arrive` for vLLM, and in `RequestTerms.create_request` for SGLang. A beam search makes a new request for each token, and a paused SGLang keeps requests in its API process. By the code, the time for fetching media is left out too.

**Fix.** None was tried. The entrance could pass on the age of its visit, as it does the terms. It must be an age, since the scheduler may be on another machine.

**Test.** `test_a_beam_search_that_runs_across_an_erasure_stores_nothing_more` in `tests/engines/test_vllm_terms.py`, which is expected to fail.
