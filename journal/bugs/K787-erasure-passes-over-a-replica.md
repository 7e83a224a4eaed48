# K787: An erasure was confirmed while a Valkey replica was cut off

State: Fixed

**Found by** an independent test of the operator's tools. After a failover 72 erased blocks stayed as keys. None was served.

**Cause.** Replicas were left out.

**Fix.** In a cluster, the command fails until as many replicas as the cluster lists have caught up. A lone server cannot know of a replica that is not connected.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** A dead replica makes `retire` and `erase` exit with 1 until it is back or forgotten. The ban is in force meanwhile.
