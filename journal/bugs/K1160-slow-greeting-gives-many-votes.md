# K1160: One slow greeting gives a machine with a wrong date many votes

State: Fixed

**Found by** an independent test on real processes. With one wrong date of three, all 32 expired blocks of that machine were reloaded for about 6 s.

**Cause.** A machine's processes voted one by one if they seemed to disagree, and a long round trip looked like that.

**Fix.** A machine has one vote, and no remembered vote decides. See [the design](../fresh-dates.md).

**Test.** [test_store_date.py](../../tests/retention/test_store_date.py). The script that first showed it passes.
