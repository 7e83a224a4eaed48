# K820: a date that is ahead at every boot ends live blocks
State: Fixed

Found by an independent test of the fix of K638.

**Cause.** The noted lead was added to a date that was ahead again.

**Fix.** If the lead is over 30 minutes, the node notes its clock every minute, and after a reboot takes a date as it is if that continues the note within 15 minutes. A longer stop still adds the lead.

**Test.** tests/retention/test_stepped_dates.py.

**Cost.** A reboot that lasts just as long as the lead cannot be told from that, and blocks then last too long.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
