# K236: blocks are withdrawn although every rank repeats the call

**Found by** an independent test of the client. All ranks repeated a stored offload's label twice in quick succession, and the block was gone.

**Cause.** Each repeat asked the peers under one name, and a name that a rank offers twice fails. That was taken for a rank that had skipped the call.

**Fix.** A rank numbers its repeats of an attempt, and each number is a question of its own. So the blocks stay only if all ranks repeat equally often.

A first fix asked only once. An independent test showed that a rank which had skipped the first of three uses then passed for one that had repeated, and
the mixed block stayed.

**Test.** `tests/simulated/test_withdrawals.py`.

**Cost.** None.
