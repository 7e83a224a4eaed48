# K871: An earlier expiry that comes late ends a later write

State: Fixed

Found by an independent test of expiry with drives. A replica that could not reach a node stored chats for 2 s. Another stored them anew, retained, and they left memory. When the link healed, they expired.

**Cause.** A drive's index does not say when a write began, so one that was only there counted as earlier than any call.

**Fix.** A node remembers that time for each write that it gives to a drive. For a write of an earlier process it reads the block's trailer, if the drive was written after the call.
Meanwhile it withholds that write, and the debt stays unpaid. A write that the drive cannot read within 10 s counts as earlier, and so misses.

**Test.** `tests/simulated/test_absences.py`.

**Cost.** Up to 12 bytes of memory for each block on a drive, and one read of each such block.
