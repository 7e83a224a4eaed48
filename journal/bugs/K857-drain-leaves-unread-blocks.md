# K857: A drain ends without the blocks that a drive cannot read just then

State: Fixed

**Found by** an independent check of clients' records. Reads failed for 4 s, the drain exited with 0, and 516 of 720 retained blocks hit.

**Cause.** A node said that it had nothing left once a scan found nothing. A scan leaves out unread blocks, and drives that are lost or not open.

**Fix.** A drained node leaves only once no drive may hide a sound block. A sector that has failed for two minutes is bad, and holds nothing up.
Any other node waits 10 s, since it stays and gives such blocks later. The script then finds 720 of 720.
An independent test found the same on the other side: a taker whose drive was sick took a drive's worth into its memory. It now takes only what fits. This ends X11.

**Test.** `test_a_drain_waits_for_a_sick_drive` in tests/membership/test_moves_evict_nothing.py.

**Cost.** A node with a dead drive hands over all else, but `kvpact drain` exits with 1 until it is restarted without that drive. A node with no working drive holds up other nodes' drains likewise.