# K834: A hit is confirmed without a node that is cut off

State: Fixed

Found by an independent test of the fix of K810. A repeated offload ended as `hit`, and a replica behind the partition was served a longer write 8 s later.

**Cause.** That fix let a hit rest on a debt if no node that answered had shortened it. A node that is cut off does not hear of the debt.

**Fix.** That part is undone: every hit whose tenant has used a longer life needs all members.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** As in [K810](K810-unrelated-node-fails-offloads.md).
