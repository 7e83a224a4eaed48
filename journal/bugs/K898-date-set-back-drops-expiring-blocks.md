# K898: a reboot with an earlier date drops all blocks that have an expiry

State: Open

An independent test of K638's fix found it. With the date 30 s behind, 8 of 8 retained blocks with a year to live were gone. Promise 9 lets a block end only 10 s early.

**Cause.** It is that fix's cost. A date that is earlier than the last one saved is known to be wrong, and tells nothing of how long the machine was off.

**Fix.** None has been tried. The node could withhold those blocks until it has learned the date from others, and drop only then.

**Test.** `tests/known_bugs/test_early_ends.py`, expected to fail.
