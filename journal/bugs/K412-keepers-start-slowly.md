# K412: Calls take 2.5 s if an executor freezes with most of its keepers

State: Open

**Found by** a fault test on busy cores. Calls can take 2.5 s if the executor freezes together with most of the processes that would replace it.

**Cause.** Each rank with a stopped keeper [started an interpreter](../keepers.md), whose imports alone took 0.47 s on a busy core.

**Tried, and undone.** The rank woke its keeper instead. See [K887](K887-all-keepers-paused.md).

**Test.** `tests/faults/test_shared_executor.py`, expected to fail.
