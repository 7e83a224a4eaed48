# K801: a paused server does not repeat an expiry

State: Fixed

An independent review of the adapters' fixes found it. Another server reloaded the blocks 16 s after their node was back.

**Cause.** A repeat needed the engine's steps, and a pause ends those.

**Fix.** Repeats need no step: a timer wakes the engine's loop, which collects their outcomes.

**Test.** `tests/engines/test_vllm_amendments.py::test_an_engine_repeats_an_expiry_until_the_store_is_back`

**Cost.** An idle engine that owes an amendment wakes 20 times a second.

**Later.** An engine [no longer shortens stored blocks](../engine-expiry.md), so that code and its test have gone.
