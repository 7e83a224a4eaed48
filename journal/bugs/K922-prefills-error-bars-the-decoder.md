# K922: a prefill's `kvpact_error` bars its decoder from the store

State: Fixed

An independent test of K911's fix found it. The decoder reloaded nothing, and gave its answer no expiry.

**Cause.** That fix put the error among the parameters that a proxy passes on, where an unknown `kvpact_` name counts as a wrong argument.

**Fix.** The decoder passes over it.

**Test.** `tests/engines/test_vllm_terms.py::test_a_prefills_error_does_not_bar_its_decoder_from_the_store`

**Cost.** None.
