# K671: One bad sector cost up to 256 neighbouring blocks

State: Fixed

**Found by** an independent test of the disk tier. After one round of the ring, 0 of 60 retained blocks hit.

**Cause.** A failed read of a row condemned the whole row.

**Fix.** As [K670](K670-read-error-in-a-reload.md). A bad sector in one of the two labels no longer makes the whole drive fail either.

**Test.** `tests/disk/test_read_errors.py`.

**Cost.** None on a sound drive.
