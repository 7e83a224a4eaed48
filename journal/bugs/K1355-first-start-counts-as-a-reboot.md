# K1355: With one dead node, a roll from 0.12 with no replica connected hides all blocks

State: Fixed

**Found by** an independent test of the fix of [K1156](K1156-snapshot-passes-for-a-restart.md), which caused it. 43 hits of 60 became none in etcd, and 34 became none on a list.

**Cause.** A seal of 0.12 has no part in memory, so each node's first start counted as a reboot. With no replica, no node was vouched for before the last whole one had restarted.

**Fix.** That start takes over the unbroken seal of 0.12, as in [K1352](K1352-no-log-is-ever-whole.md). Both of the finder's runs then kept all their hits.

**Test.** The third case of the test of the first start, in [test_restored_machines.py](../../tests/faults/test_restored_machines.py).
