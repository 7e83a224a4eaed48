# K1153: A reboot of one node ends a ban from an earlier list

State: Fixed

**Found by** an independent test of the core. A list had gone back to an earlier one, and the node with the ban rebooted with its data directory on a tmpfs. 30 of an erased tenant's 64 blocks were then served.

**Cause.** The node had a new id and none of that list's bans, so it said that it had been emptied, which ends the notices on all nodes.

**Fix.** It says so only if the log that is left with its address lacks those bans too. The manual's way to empty a node removes that file, and a reboot does not. Ending notices only by a new command was not built: it would add a feature, and break that way.
A machine whose cache folder does not outlast a reboot still looks emptied, which is [K6](K6-retirements-missed-or-forgotten.md).

**Test.** [test_notices.py](../../tests/tenants/test_notices.py).
