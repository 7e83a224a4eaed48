# K956: a node whose uptime stands still serves blocks late

State: Fixed

**How it ended.** [Only a timer deletes, and a date only hides](../timer-and-store-date.md). The cause was that the uptime alone decided within one boot. The store date now hides the block while the timer is behind. The test is in `tests/simulated/test_dates.py`.

The rest of this page is about release 0.11.

An independent test of the fixes of bans and dates saw it in one run, on c444e420. In a node's first boot its uptime was held for 15 s, as in a paused virtual machine, while the date stayed right. Blocks were served 14.5 s after their time.

**Cause.** Not traced. Within one boot the clock goes by the uptime.

**Fix and test.** None yet. It was not run on older code.
