# K936: After a restart, a rebooted node ignores how long it was away

State: Fixed

**Found by** an independent test of the fix of [K638](K638-restart-after-a-clock-step.md). A machine rebooted with its date behind, and its node ended before any replica reached it. The next process served 20 of 20 blocks 43 s after `expire_s=30`.

**Cause.** Only the first process of a boot knew that an executor may move its clock.

**Fix.** The node's note says so. Each process of that boot then takes an executor's word for its first 15 minutes.

**Test.** `tests/retention/test_stepped_dates.py`, which was seen to fail without the fix.

**Cost.** None beyond [K934](K934-timed-reboot-counts-twice.md)'s field.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
