# K888: An offload behind several long rivals can still fail as `rival_write`

State: Open

Found by running the test of K758 with 100 seeds, of which 35 failed.

**Cause.** An offload that had waited out a long rival needed 0.5 s to count as long itself, and the news took up to 0.6 s more to reach those behind it.

**Tried.** Such an offload now continues its rival's long transfer. That left 3 seeds of 100, which were not traced.

**Test.** `tests/simulated/test_long_calls.py`, expected to fail.
