# K1353: An earlier seal stays in memory, and vouches for a snapshot

State: Fixed

**Found by** an independent test of the fix of [K1156](K1156-snapshot-passes-for-a-restart.md). After `chown -R`, a start, an erasure and a rollback to an earlier snapshot, 20 of 40 erased chains hit.

**Cause.** The seal in memory was named by a random token. A start that could not read that token made a new seal, and left the old one, which the snapshot still named.

**Fix.** The seal is named by the node's id, so each such start replaces it. That also leaves one file for each node, and not one for each start.
A node that confirms a ban on another machine, or under 0.12, and is then rolled back to a snapshot from this machine and boot, still passes for restarted. That is case (3) of [K6](K6-retirements-missed-or-forgotten.md).

**Test.** [test_restored_machines.py](../../tests/faults/test_restored_machines.py).
