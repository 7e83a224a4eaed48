# K1169: Expired blocks hit again on a node that goes back to 0.11

State: Gone with the support for 0.11

**Found by** an independent test, with staged reboots. A node that had rebooted under 0.12 and then ran 0.11 again served blocks that had expired.

**Cause.** Release 0.11 takes the node's timer for a date, and after a reboot that timer is behind.

**It was not fixed.** Release 0.13 refuses running programs of 0.11, and promises no way back to that release. Its users stop everything and start 0.13.

**Test.** [test_refused_releases.py](../../tests/upgrade/test_refused_releases.py) shows the refusal.
