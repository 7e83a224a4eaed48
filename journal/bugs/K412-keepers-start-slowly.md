# K412: Calls take 2.5 s if an executor freezes with most of its keepers

State: Fixed

**Found by** a fault test on busy cores. Calls could take 2.5 s if the executor froze together with most of the processes that would replace it.

**Cause.** Each rank with a stopped keeper [started an interpreter](../keepers.md), whose imports alone took 0.47 s on a busy core.

**Fix.** The rank wakes its keeper instead, as in [K887](K887-all-keepers-paused.md). With eight ranks on busy cores, calls ended in 1.05 to 1.23 s in 12 runs.
A rank whose keeper is dead must still start an interpreter, for which promise 3 needs spare CPU.

**Test.** `test_calls_end_in_time_when_the_executor_and_all_keepers_but_one_freeze` in `tests/faults/test_shared_executor.py`, which also checks that the keepers are kept.

**Cost.** See K887.
