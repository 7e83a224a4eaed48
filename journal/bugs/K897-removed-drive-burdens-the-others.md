# K897: The debts for a drive that is gone for good cost the node's other drives blocks

State: Open

Found by an independent test of the fix of [K811](K811-expiry-misses-unopened-drive.md), which caused it. No wrong answer comes of it.

**How it showed.** On a node that lacks a drive which it once had:

1. A tenant with several lives stored 135,000 blocks over nine restarts. At the next the remaining drive answered late, and 512 more blocks cost it 20 of 20 retained chats.
2. The node was drained, got a new drive, and rejoined as 0.10. Its next upgrade voided all that the drive had got since.

**Cause.** The missing drive may return, so the node's own log is never emptied. Its debts take up room, and any drive whose log lacks one of its blankets pays that at its present position.

**Fixed so far.** The first case. While a drive in its flags is late, such a node counts only the debts that this process has entered (`tests/simulated/test_removed_drives.py`).
Its own log may thus grow to twice the earlier limit. The extra room ends once that log has 262,144 debts, which takes one tenant over 131,072 blocks in all while drives are late.
Those debts are then folded into one blanket, which the present drives save first. So the room comes back, and the removed drive is empty if it ever returns.

**Rejected.** Sparing a drive whose regions were all written after the drain. Release 0.10 carries retained blocks into new regions, so that would serve the missing drive's old blocks.

**Left to try.** A drain's blanket could name the drives that the own log knew at the time. That is sound only if every drive has been opened by this release.
An operator has no way to give a drive up.

**Test.** `tests/known_bugs/test_old_drains.py`, expected to fail, for the second case.
