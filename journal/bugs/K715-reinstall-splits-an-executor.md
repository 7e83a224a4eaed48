# K715: After a reinstall and a keeper's death, two executors shared one memory

State: Fixed

**Found by** an independent test of the core. None of 383 offloads was stored.

**Cause.** Each keeper worked out the socket's name anew, from the inode of its own code.

**Fix.** A rank's first keeper leaves the name in the rank's channel, and later ones take it from there. A keeper of another release still reads that channel with no check of its layout.

**Test.** [test_shared_executor.py](../../tests/faults/test_shared_executor.py), seen to fail without the fix.

**Cost.** None.
