# K811: An earlier expiry misses a drive that cannot be opened

State: Fixed

Found by an independent test of the fix of K627. The node confirmed the time, and served the chat once the drive answered.

**Cause.** A node searches only the drives whose indexes it has read.

**Fix.** While a drive is unopened, has an unread list or is left out of the flags, the node keeps each such call as a debt in a log of its own. The drive pays those that its own log lacks
as soon as it is listed, and saves them only then. This ends X3 for drives.

**Test.** `tests/simulated/test_absences.py`, and `tests/retention/test_unseen_writes.py` for a drive that is left out.

**Cost.** Such a node syncs its log for each of those calls, until a [blanket](K541-a-second-write-is-not-shortened.md) stands for them. The drive then loses that tenant's longer-lived blocks.
The census waits for the drive. For one that was replaced, see [K919](K919-drive-returns-after-a-stand-in.md).
