# K888: An offload behind several long rivals can still fail as `rival_write`

State: Fixed

Found by running the test of K758 with 100 seeds, of which 35 failed.

**Cause.** An offload that had waited out a long rival needed 0.5 s to count as long itself, and the news took up to 0.6 s more to reach those behind it.

And news of the rival ages by up to 0.3 s with each waiter that passes it on. An offload took news that was 0.7 s old for a fault of its own, and so lost all its extra time at once.

**Fix.** Such an offload continues its rival's long transfer. And while it follows one, only its own node's silence counts as a fault.

**Test.** `tests/simulated/test_long_calls.py`, with 400 seeds.

**Cost.** None was found.
