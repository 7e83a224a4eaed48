# K412: Calls take 2.5 s if an executor freezes with most of its keepers

State: Open

**Found by** a fault test on busy cores. Calls can take 2.5 s if the executor freezes together with most of the processes that would replace it.

**Cause.** [Its design entry](../keepers.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_shared_executor.py](../../tests/faults/test_shared_executor.py), expected to fail.
