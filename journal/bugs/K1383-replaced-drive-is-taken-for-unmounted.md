# K1383: A new drive behind a bind mount can be taken for one that is not mounted

State: Open

**Found by** an independent test of the fix of K1171. That fix caused it. An empty folder that lay deeper in its file system than the old drive's was refused, and `erase` later named a path that the node had.

**Cause.** A container cannot see the mounts behind its own, so the node goes by the folder's depth.

**Tried.** Nothing. The node's message says which note to remove.

**Test.** None yet.
