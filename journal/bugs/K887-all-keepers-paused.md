# K887: Calls wait while the executor and all its keepers are paused

State: Open

Found by a review of the manual (caveat X18). Promise 3 wants them to end within 2 s.

**Cause.** A rank left both alone, since after a pause of the whole machine it may merely be the first to run again.

**Fix, in part.** Once the heartbeat is 1.15 s old, a rank sends its stopped keeper `SIGCONT`. That is harmless after a pause of the whole machine. Otherwise the keeper finds the
executor frozen, and replaces it. This ends X18, except where debuggers or a cgroup hold all those processes and not their ranks.

**Left to try.** An independent test showed the case with a debugger, which is expected to fail. The rank could kill both once it has itself run for 0.5 s while they stood still.

**Test.** `tests/faults/test_shared_executor.py`. Other tests stage a paused machine by stopping only the executor and its keeper. Their helper now also keeps that rank from waking the keeper.

**Cost.** None.
