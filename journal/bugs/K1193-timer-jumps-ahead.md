# K1193: The timer jumps ahead, and ends retained blocks

State: Fixed

**Found by** an independent test on real processes. 32 retained blocks were deleted, after a start at which the only drive was slow, and after a move between clones of a virtual machine.

**Cause.** With no note the timer began at the date. And an equal boot id was taken for the same uptime.

**Fix.** A late drive's note takes the timer back, and another machine's uptime counts only as far as the date agrees. See [the design](../timer-notes.md).

**Test.** [test_timer.py](../../tests/retention/test_timer.py). Both scripts pass.
