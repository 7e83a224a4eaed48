# K216: on a disk that stayed full, a planned restart emptied a node

**Found by** an independent test of the store node.

**How it showed.** Another program kept `/dev/shm` full. At the third or fourth restart a node resumed its blocks, and
then started empty because it had "served by a map that etcd has lost".

**Cause.** Each save of the node's memory needed new pages. When it found none it removed the old file to make room,
and the other program took that. A node with blocks and no memory cannot show that their names are still right.

**Fix.** Two files with room to spare take turns, and are overwritten in place.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** `kvpact.map.next`, and about 16 KiB of spaces in each. A map that more than doubles on a full disk, or a file
system that copies on writing, still falls back on the earlier way.
