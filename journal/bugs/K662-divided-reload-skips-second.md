# K662: A large reload never asks the second copy while its owner refills

State: Fixed

Found by an independent check of clients' records under faults. After a rack's loss, reloads of 16 MB blocks missed while lookups hit.

**Cause.** `Division` did not pass `is_refilling` from the parts to the whole batch.

**Fix.** The batch is refilling if any part has heard so. The other fields that a division drops belong to claims and copies, which are
never divided.

**Test.** `tests/transfer/test_stripes.py`.

**Cost.** None.
