# K941: A slew of a node's date counts its timed reboot again

State: Fixed

**Found by** an independent test of the fix of [K638](K638-restart-after-a-clock-step.md), which caused it. A node rebooted with its date 15 s behind, and a replica moved its clock up.
NTP then slewed the date right. 20 of 20 retained blocks missed 12 s before their time.

**Cause.** The node's clock goes by the uptime, which Linux slews with the date. So the 15 s were added twice.

**Fix.** The node compares the uptime with `CLOCK_MONOTONIC_RAW`. It takes what a slew has added out of its clock, up to what an executor had added, and also for the time in which it was stopped. The clock never goes back for that.

**Test.** `tests/simulated/test_bills.py`, which was seen to fail without the fix.

**Cost.** Two more readings of a clock at each look at the date, and one more field in the note. If the machine is suspended while its date is still behind, that passes for a slew, and K638 returns.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
