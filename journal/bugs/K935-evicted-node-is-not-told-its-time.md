# K935: In etcd, a node that was evicted is not told how long its reboot took

State: Fixed

**Found by** an independent test of the fix of [K638](K638-restart-after-a-clock-step.md). A node came back with its date behind, and the replica that had stored its blocks got 18 of 40 prompts 46 s after `expire_s=30`.

**Cause.** An executor kept a node's time by its address, and forgot it when the node left the map. Nearly every reboot takes that long. A node at a new address was not told either.

**Fix.** The executor keeps the time by the node's id. It greets an address with that of the node which the map has there, or else of the last that it heard there.
On a fixed list, each check of the address now renews that time.

**Test.** `tests/membership/test_timed_reboots.py`, and `test_an_old_link_times_a_reboot_as_well_as_a_new_one` in `tests/simulated/test_bills.py`. Both were seen to fail without the fix.

**Cost.** An executor keeps a few hundred bytes more for each node that it has ever heard.

**Since 0.12** [no date and no executor moves a node's timer](../timer-and-store-date.md), so this fix has gone. `tests/simulated/test_dates.py` and `tests/retention/test_timer.py` check the new rule.
