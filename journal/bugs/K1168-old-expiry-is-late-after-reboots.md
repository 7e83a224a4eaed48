# K1168: An earlier expiry that 0.11 confirmed comes late on a node that has rebooted

State: Fixed

**Found by** an independent test on real processes. 22 chains that had been given 10 s still hit after 20 s, on a node whose reboot had taken 50 s.

**Cause.** Such times are dates, and were read on the timer.

**Fix.** They hide a write as dates. Debts and blankets choose their writes with the timer's lag taken off.

**Cost.** A time that a node of 0.12 gave on its own timer, for a replica of 0.11, looks the same. It now hides its write early, by as long as that node's reboots had taken.

**Test.** Nine cases in [test_dates.py](../../tests/simulated/test_dates.py). Without the fix, the four with an entry or a debt for a write that has its own expiry are served late. The script that first showed it needs a running replica of 0.11, and so can no longer set its scene.
