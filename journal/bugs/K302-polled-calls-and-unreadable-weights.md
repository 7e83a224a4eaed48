# K302: Polled calls kept requests out if a weight could not be read

**Found by** an independent test of the engine adapters.

**How it showed.** A prompt of 5 tokens was not answered for 20 s, until a monitor stopped calling the workers.

**Cause.** The fix of [K200](K200-polled-calls-keep-requests-out.md) counted only fingerprints that found no change.
Weights that cannot be read get a new random one each time.

**Fix.** Every fingerprint that a request has waited for counts.

**Test.** `test_nor_do_they_if_the_weights_cannot_be_read` in `tests/engines/test_vllm_weights.py`.

**Cost.** None.
