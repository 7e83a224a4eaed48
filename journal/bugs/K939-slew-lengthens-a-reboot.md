# K939: A slew of a replica's date moves a rebooted node's clock ahead

State: Fixed

**Found by** an independent test of the fix of [K638](K638-restart-after-a-clock-step.md), which caused it. NTP slewed a replica's date by 15 s, and a node with the right date then rebooted.
Its clock ended 15 s ahead, and 20 of 20 blocks that another replica had retained for 25 s missed after 12 s.

**Cause.** The executor timed the absence by its uptime, which Linux slews with the date. A slew that slowed the node's own clock had the same effect.

**Fix.** It times it by `CLOCK_MONOTONIC_RAW`, which no slew touches. And it names no time that its own date has not passed, as for a horizon.
A clock can now be moved too far only if the node's was slewed back since it was last heard, and the executor's date is ahead as well.

**Test.** `tests/simulated/test_bills.py`, whose three cases were seen to fail without the fix.

**Cost.** An executor tells less than the whole absence if its date is behind the node's clock, or if its machine was suspended. That is K638.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
