# K897: The debts for a drive that is gone for good cost the node's other drives blocks

State: Fixed

Found by an independent test of the fix of [K811](K811-expiry-misses-unopened-drive.md), which caused it. No wrong answer comes of it.

**How it showed.** On a node that lacks a drive which it once had:

1. A tenant with several lives stored 135,000 blocks over nine restarts. At the next the remaining drive answered late, and 512 more blocks cost it 20 of 20 retained chats.
2. The node was drained, got a new drive, and rejoined as 0.10. Its next upgrade voided all that the drive had got since.

**Cause.** The missing drive may return, so the node's own log is never emptied. Its debts take up room, and any drive whose log lacks one of its blankets pays that at its present position.

**Fix of the first case.** While a drive in its flags is late, such a node counts only the debts that this process has entered (`tests/simulated/test_removed_drives.py`).
Its own log may thus grow to twice the earlier limit. The extra room ends once that log has 262,144 debts, which takes one tenant over 131,072 blocks in all while drives are late.
Those debts are then folded into one blanket, which the present drives save first. So the room comes back, and the removed drive is empty if it ever returns.

**Fix of the second.** A drive does not pay a blanket of the own log if it came after it. That takes all of these:

- The blanket is an earlier process's, and the log does not name the drive.
- The log names as many drives as the node has ever had at once, so this is not one that it could never open.
- Each of the drive's regions was written after the blanket was entered. This alone would not do, since release 0.10 carries retained blocks into new regions.

**Test.** `tests/upgrade/test_returning_nodes.py` runs the second case with release 0.10. `tests/disk/test_arrears.py` has each condition.

**Cost.** A drive that this release has never opened or counted is a backup, as in [K919](K919-drive-returns-after-a-stand-in.md). If 0.10 has rewritten all of it since a drain, that drain no longer happens to empty it.
A new drive still pays if the node has had one that it could never open, since the two cannot be told apart. An operator has no way to give a drive up.

**Since release 0.12** the fix of the second case is gone with its tests, as nodes no longer go back to 0.10. See [the journal](../stores-of-0.11.md).
