# K629: a consumer ignores a request's expiry

State: Fixed

An independent test of the vLLM connector found it. The prompt was reloaded after its time.

**Cause.** An expiry needed an offload, and a `kv_consumer` makes none.

**Fix.** As for [K628](K628-expiry-dropped-under-load.md). A consumer answers `kvpact_copies` with a `kvpact_error`.

**Test.** `tests/engines/test_vllm_amendments.py::test_a_consumer_gives_the_prompt_and_the_answer_their_expiry`

**Cost.** None beyond that.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
