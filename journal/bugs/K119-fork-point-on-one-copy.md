# K119: One slow node makes a match call stored blocks `absent`

K63 and K64 have the same cause.

**Found by** independent tests of the core and of the store node (K119, K63), and by the simulation (K64).

**How it showed.** With one node 120 ms late, a match found only the prompt of a stored chat. That took a prompt with a
copy (K119), or `after=` (K63). In the simulation, a node whose link was still opening did the same (K64).

**Cause.** A walk waited only for the questions about its first missing block. But the fork point that leads to that
block is on the node of an earlier one, and of a block's copies, only one may be known as a fork point.

**Fix.** A walk that has not found the whole chain waits for every question about a block up to the first missing one.
If such a node cannot answer, the reason is `node_unhealthy`. [K16](K16-lost-fork-point.md)'s fix finds the chat even
then, if its run begins at the first missing block.

**Test.** `tests/client/test_whole_prefix.py`.

**Cost.** A match that misses waits for the slowest node of both homes of its prefix, for 0.8 s at most if that is silent.
