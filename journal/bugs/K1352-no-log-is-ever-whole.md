# K1352: With a node that has always been away, no log is ever whole

State: Open

**Found by** an independent test of the fix of [K1155](K1155-old-date-vouches.md), which caused it. One node had been down since the others began empty. A roll from 0.12 then hid all 60 chains, and one clean reboot hid that node's 34. Release 0.12 kept all.

**Cause.** Release 0.12 took a node's word that had run since before the other's first block. That went by dates, and is gone. No log becomes whole until all members have once been reached.

**Fix.** A node that has no old write serves all, whether or not its log is whole. A plain restart from 0.12 takes over what that release knew, so the roll hides nothing. For that one start a snapshot from the time of 0.12 can still pass for a restart, as in that release.
The map's editors ask etcd even if they have no old write, and `kvpact status` names an absent node whose address another has taken.

The reboot is still open: that node's blocks miss until the absent one is started or given up on. The old bug was a leak, so the fix stays.

**Left to try.** Nothing of this was built. While it has no old write, a node could save in its log the tokens of the other nodes' starts. A later start would then be vouched for by any node that still runs under such a token.
Those records must become void when it takes an old write, and ranks must say whose logs they have brought.

**Test.** [test_restored_machines.py](../../tests/faults/test_restored_machines.py) for the roll, and [test_bans.py](../../tests/known_bugs/test_bans.py) for the reboot, expected to fail.
