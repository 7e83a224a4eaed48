# K955: a second reboot with a date that is less far behind ends blocks early

State: Fixed

**How it ended.** [Only a timer deletes, and a date only hides](../timer-and-store-date.md). No lag is measured or carried over any more. The test is in `tests/simulated/test_dates.py`.

The rest of this page is about release 0.11.

An independent test of the fixes of bans and dates saw it in one run, on c444e420. A node rebooted with its date 20 s behind, and was told its time. It soon rebooted 8 s behind, and blocks ended 12 s early.

**Cause.** By reading, `Dates._go_on_from` carries over the whole earlier lag.

**Fix and test.** None yet. It was not run on older code.
