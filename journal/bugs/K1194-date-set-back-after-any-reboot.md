# K1194: After any reboot, a date that is set back by 5 s hides blocks for good

State: Fixed

**Found by** an independent test on real processes. 32 retained blocks missed as `expired`, 12 s into a day.

**Cause.** A node that had ever rebooted hid each write whose date left it more time than its timer.

**Fix.** It does so only while its date is earlier than before a reboot. See [the design](../timer-notes.md).

**Test.** [test_dates.py](../../tests/simulated/test_dates.py) and [test_timer.py](../../tests/retention/test_timer.py). The script that first showed it passes.
