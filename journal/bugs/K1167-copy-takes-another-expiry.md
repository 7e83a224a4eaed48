# K1167: A second copy takes another block's expiry

State: Fixed

**Found by** an independent test on real processes. After its owner's death, a block that had expired hit for 0.8 s more.

**Cause.** Copies of one offload come from several nodes, each with its own times. They awaited the verdict under the times of whichever came first.

**Fix.** Writes that come whole, from another node or from the ledger, keep their own origin.

**Test.** [test_copies_in_doubt.py](../../tests/store/test_copies_in_doubt.py). It fails without the fix, and the script that first showed it passes.
