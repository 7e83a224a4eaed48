# K1178: A prompt that was answered before `kvpact erase` was stored after it

**Found by** an independent test of the engines.

**How it showed.** A request was answered while its blocks waited for the pool. The erasure succeeded, and 10 s later another server reloaded all 320 tokens. SGLang's queue of backups had the same fault.

**Cause.** An offload counted as a new write, however old its request was.

**Fix.** `offload` takes `age_s`, and fails if the tenant was erased within that time. Both engines give it, for second copies too. [The design entry](../engine-rules.md) has the options and the costs.

**Test.** `tests/tenants/test_age_of_an_offload.py`, which also runs on Valkey; `test_a_prompt_that_was_answered_before_an_erasure_is_not_stored_after_it` in `tests/engines/test_vllm_terms.py`; `test_a_request_from_before_an_erasure_is_not_stored_after_it` in `tests/engines/test_sglang_terms.py`.
