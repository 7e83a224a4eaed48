# K72: a node that resumed chains offloaded block by block fell silent

**Found by.** An independent test of the store node.

**How it showed.** After a restart the node was silent for 3 s, and was taken for sick.

**Cause.** Each restored segment queued all earlier ones of its run again, and none of that counted as work.

**Fix.** The records that a request needs are read together, and each run is queued again once. In the background
that counts towards the turn's work.

**Test.** `tests/store/test_room.py` counts the steps.

**Cost.** None.
