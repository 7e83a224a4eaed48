# K895: After a date was once far ahead, every reboot drops all expiring blocks

State: Fixed

Found by an independent test of the fix of K638.

**Cause.** A node whose clock was over a day ahead of the date took each reboot for one of unknown length.

**Fix.** It does so only if the date has passed its clock, and then goes on from that date.

**Test.** `tests/retention/test_stepped_dates.py`.

**Cost.** None.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
