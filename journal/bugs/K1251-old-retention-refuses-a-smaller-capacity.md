# K1251: Retentions that are over refuse a smaller capacity

State: Fixed

**Found by** an independent test on real processes. An hour after a retention of 60 s, a stopped node refused a smaller `--capacity`, and no wait ended that.

**Cause.** The resizing took the time of the last note for now.

**Fix.** It works the timer out from the note, as a start does. After a reboot the retention still holds, since the timer leaves that time out.

**Test.** [test_timer.py](../../tests/retention/test_timer.py). The script that first showed it passes.
