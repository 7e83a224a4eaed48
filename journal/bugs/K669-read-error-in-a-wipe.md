# K669: One read error in an erasure zeroed another tenant's retained blocks

State: Fixed

**Found by** an independent test of the disk tier. `kvpact erase` exited with 0, and the bytes of 64 other blocks were gone.

**Cause.** The wipe read each region's list again, and took an error for an empty list.

**Fix.** If a list cannot be read or is damaged, the wipe keeps what the index lists. It reads no header any more. The index alone would not do: it
has dropped copies that a power cut would still need.

**Test.** `tests/disk/test_read_errors.py`.

**Cost.** None.
