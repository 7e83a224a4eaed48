# K951: A restart in a time namespace moves a node's clock

State: Fixed

**Found by** an independent test of the fixes of [K638](K638-restart-after-a-clock-step.md). All dates were right. A node restarted in a time namespace whose uptime was an hour more, and 20 of 20 retained blocks ended at once.

**Cause.** Within one boot the clock goes by the uptime. Such a namespace has the machine's boot id, but another uptime.

**Fix.** The namespace's offsets are part of the boot's name, so a change of them counts as a reboot.

**Test.** `tests/retention/test_stepped_dates.py`, which was seen to fail without the fix.

**Cost.** The node goes by the date for that restart.
