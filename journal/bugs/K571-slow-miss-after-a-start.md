# K571: A miss is slow on lossy links after a node's start

State: Fixed

**Found by** the simulation. A node that has just started sends readers on to other nodes. A miss can then take 1.3 s, and give the reason `overloaded`.

**Cause.** A read that stood still on links that seemed full was shed as a whole, although the owners had answered for every block.

**Fix.** If it waits only for seconds, about blocks that their owners lack, the owners' answers stand. It may still wait 1.3 s for a lossy second, which promise 3 allows:
that node may have the only copy.

**Test.** `tests/simulated/test_found_by_seeds.py`.

**Cost.** None.
