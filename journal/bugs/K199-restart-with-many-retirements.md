# K199: with very many retirements, nodes were evicted while they read the list

**Found by** an independent test of the operator's tools.

**How it showed.** With 60,000 retired generations, 24 of 48 nodes were killed and started at once, and were evicted.

**Cause.** Each read the whole list from etcd before it registered, though its memory had it.

**Fix.** The reader starts from a long remembered list, and checks it by the count, as it does while it runs.

**Test.** `tests/membership/test_many_retirements.py` restarts three of four real nodes with 60,000 retirements, over a slow link
to etcd. Without the fix they are evicted. The first script, with its 48 nodes, passes.

**Cost.** None.
