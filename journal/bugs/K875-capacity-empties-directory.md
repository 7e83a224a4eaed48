# K875: Another `--capacity` empties a data directory

State: Fixed

**Found by** a review of the manual, as part of caveat X45. A restart with more memory, or without the flag, lost all blocks, retained ones too.

**Cause.** The sizes of the ledger and the arena follow the capacity, and a start made both anew.

**Fix.** It writes a ledger of the new size (`node/volume/resizing.py`). A smaller node keeps its retained blocks, and then the newest.
An independent test broke the first version in four ways: with a full file system, a kill, retentions that were over, and retentions that filled the smaller node.
So the header's save now decides between the old files and the new, a start finishes what was begun, and one that would leave retained blocks over 80% of memory is refused.
So is one without room for the new ledger. Freeing the end of the arena for that was tried, and a kill then lost the blocks that had been moved.

The rest of X45 breaks no promise. The ledger and its digest are the only record of which bytes are a block, and the log of which are banned. With one of them damaged the node has lost its directory, and can only miss.

**Test.** tests/store/test_resizing.py.

**Cost.** Such a start reads all records first, and a smaller node copies blocks. Not measured at full size.
