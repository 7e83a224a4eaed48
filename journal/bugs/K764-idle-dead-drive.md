# K764: A dead drive that nobody read never counted as lost

State: Fixed

**Found by** an independent test of two copies. `short_blocks` stayed 0, and the next lost rack took 22 of 200 blocks.

**Cause.** A drive was probed only after reloads had failed.

**Fix.** A drive that has blocks and no reads has its label read every 3 s.

**Test.** `tests/disk/test_promises.py`.

**Cost.** One read of 4 KiB every 3 s.
