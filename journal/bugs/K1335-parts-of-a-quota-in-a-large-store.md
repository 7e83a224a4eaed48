# K1335: In a large store in racks, nodes keep more than their parts of a quota of pairs

State: Open

**Found by** seeds of `mixed`, once it had stores of 20 nodes. With three racks, a small quota, mostly two copies and no fault, 11 of 14 seeds ended with a node over its part.
The largest excess in bytes was 3,072 against an equal part of 2,048, which a node that keeps many pairs may have. The check weighs pairs by the node's share of them, and finds that exceeded.

**Cause.** Not traced. It may be a case of [K492](K492-quota-in-a-handover.md), or the check's weights may be wrong for so many nodes.

**Fix.** None was tried.

**Test.** The last test of [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py), expected to fail.
