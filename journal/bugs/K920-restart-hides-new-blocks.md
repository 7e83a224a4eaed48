# K920: a node that withholds its old blocks also hides its new ones after a restart

State: Fixed

Found by a reading of the fix of K6. After a plain restart, none of the blocks that had been stored meanwhile hit, until the absent node was back.

**Cause.** Only the process's memory said which writes were new.

**Fix.** A note has their stamps. Blocks in memory are also told by their time of writing, which covers a kill.

**Test.** tests/faults/test_restored_machines.py.

**Cost.** While a node withholds, that note is written at its stop and once a second, or up to every 32 s if it is long. After a kill, blocks since the last note that only a drive has are withheld like old ones.
