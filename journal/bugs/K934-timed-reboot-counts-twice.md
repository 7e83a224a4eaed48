# K934: A timed reboot counts again at the next one

State: Fixed

**Found by** an independent test of the fix of [K638](K638-restart-after-a-clock-step.md), which caused it. A machine rebooted with its date 40 s behind, and a replica moved the node's clock up.
After another reboot, with the right date, the clock was 40 s ahead for good. 20 of 20 blocks that were retained for 85 s had gone after 55 s.

**Cause.** The node's note had only how far its clock was ahead of the date, and each reboot added all of that. But the part that an executor had added was the date's error, and not the clock's.

**Fix.** The note has that part by itself. A reboot adds it only if the date is earlier than the node's last time, and so must still be behind. Setting the date takes it away, also after such reboots.

**Test.** `tests/retention/test_stepped_dates.py`, which was seen to fail without the fix.

**Cost.** If the date is still behind and the second reboot is longer than that, the node needs an executor to time it, as it did for the first. That is K638.
The note has one more field.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
