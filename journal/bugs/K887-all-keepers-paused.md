# K887: Calls wait while the executor and all its keepers are paused

State: Open

It is fixed for signals, and open for a debugger or a frozen cgroup that holds them all but not their ranks.

Found by a review of the manual (caveat X18). Promise 3 wants the calls to end within 2 s.

**Cause.** A rank left both alone, since after a pause of the whole machine it may merely be the first to run again.

**Tried, and undone (115bd22d).** Once the heartbeat was 1.15 s old, a rank sent its stopped keeper `SIGCONT`, and the keeper replaced the executor. Calls then ended after about 1.8 s,
and in the whole CI one took 2.2 s.

**Fix, for signals.** The rank sends `SIGCONT` as soon as the heartbeat is 0.3 s late. That does no harm after a whole machine's pause: the keeper still kills only an executor that it has
itself seen stand still for 0.5 s. Calls ended in 1.03 to 1.37 s in 24 runs on busy cores. An independent test measured 1.1 to 2.0 s in 12, and found no bug.

**Cost.** A keeper that somebody has stopped on purpose is woken once its executor stands still too, and that executor is then replaced.

**What is left.** `SIGCONT` does nothing against a debugger, so both attempts failed there. Left to try: the rank kills both once it has itself run for 0.5 s while they stood still.

**Test.** `test_calls_end_in_time_when_the_executor_and_all_keepers_freeze` in `tests/faults/test_shared_executor.py`. The debugger's test beside it is expected to fail.

**Checks that changed.** The bench now demands the replacement, and neither it nor the audit waits for the keeper's death. Tests that pause a machine whose rank must go on running the test
mark its keeper, so that it is not woken (`pause_keeper`). A test of a fault that lasts 3 s pauses the whole machine, since the pause of executor and keeper is now over after one.
