# K760: On Valkey, racing offloads of over 5 s failed each other's blocks

State: Fixed

**Found by** an independent test at large sizes. 24 to 46 of 100 blocks failed as `rival_write`.

**Cause.** A claim ended 5 s after it was made, though its offload was still sending.

**Fix.** A claim ages only by its offload's progress. The timer is gone.

**Test.** [test_library.py](../../tests/valkey/test_library.py), seen to fail without the fix.

**Cost.** None.
