# K887: Calls wait while the executor and all its keepers are paused

State: Open

Found by a review of the manual (caveat X18). Promise 3 wants them to end within 2 s.

**Cause.** A rank left both alone, since after a pause of the whole machine it may merely be the first to run again.

**Tried, and undone (115bd22d).** Once the heartbeat was 1.15 s old, a rank sent its stopped keeper `SIGCONT`, and the keeper replaced the executor. Calls then ended after about 1.8 s.
But in the whole CI one took 2.2 s, and the bench's check failed, by which an executor that is paused with all its keepers must be left alive. It did nothing against a debugger.

**Left to try.** Wake the keeper sooner, and have the bench demand the replacement (`harness/plan.py`). For a debugger, the rank could kill both once it has itself run for 0.5 s while they stood still.

**Test.** Two in `tests/faults/test_shared_executor.py`, expected to fail.

**A second attempt** had a rank send SIGCONT to its stopped keeper once the heartbeat was 0.3 s late, and had the bench demand the replacement. Calls ended in 1.0 to 1.5 s in 18 runs. An independent test measured 1.1 to 2.0 s in 12, and found no bug. It is not in the code, since the whole CI could not be run on it in time.
