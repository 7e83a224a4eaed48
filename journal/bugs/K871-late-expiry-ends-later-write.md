# K871: An earlier expiry that comes late ends a later write

State: Open

Found by an independent test of expiry with drives. A replica that could not reach a node stored chats for 2 s. Another stored them anew, retained, and they left memory. When the link healed, they expired.

**Cause.** A drive's index does not say when a write began, so one that was only there counted as earlier than any call.

**What is fixed.** A node remembers that time for each write that it gives to a drive.

**What is left.** It does not know it for a write of its earlier process. That block misses if the node restarts between the write and the late news, and memory does not have it.

**Left to try.** The block's trailer has the time. The node could hide the block until it has read that.

**Tests.** `tests/simulated/test_absences.py`. What is left is in `tests/known_bugs/test_expiries.py`, expected to fail.

**Cost.** Up to 12 bytes of memory for each block on a drive.
