# K236: blocks are withdrawn although every rank repeats the call

**Found by** an independent test of the client. All ranks repeated a stored offload's label twice in quick succession, and the block was gone.

**Cause.** Each repeat asked the peers under one name, and a name that a rank offers twice fails. That was taken for a rank that had skipped the call.

**Fix.** A rank asks once at a time about an attempt. Once all have repeated it, it is known to be sound, and no later repeat withdraws it.

**Test.** `tests/simulated/test_withdrawals.py`.

**Cost.** None.
