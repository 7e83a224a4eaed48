# K1199: Where 0.12 meets 0.11 after a reboot, blocks end early and a drain stands still

State: Gone with the support for 0.11

**Found by** an independent test, with staged reboots. It showed in four ways: blocks that a node of 0.11 handed over, a node that went back, an earlier expiry from a replica of 0.11, and a drain into a node of 0.11.

**Cause.** Times on a node's timer were exchanged with programs of 0.11, which take them for dates.

**It was not fixed.** Release 0.13 refuses running programs of 0.11, and promises no way back to that release. Its users stop everything and start 0.13.

**Test.** [test_refused_releases.py](../../tests/upgrade/test_refused_releases.py) shows the refusal.
