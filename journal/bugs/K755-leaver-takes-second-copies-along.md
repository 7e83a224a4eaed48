# K755: a node that is drained during an offload leaves with its second copies
State: Fixed

Found by an independent test at the brief's sizes. The blocks were `stored` with one copy, and `short_blocks` stayed 0.

**Cause.** A leaver looked only at second copies that had their verdicts. The owner's repair did not count as a shortage.

**Fix.** A leaver waits for those verdicts, hands over in doubt what gets none, and takes no further copy once it has nothing left. A block counts as short as soon as its other keeper says that it lacks it.

**Test.** tests/membership/test_copies_on_the_move.py.

**Cost.** A drain lasts as long as such an offload, or 15 s longer if its replica dies.
