# K877: A node that misses too many earlier expiries drops blocks that none of them named

State: Open

It is the price of the fix of [K541](K541-a-second-write-is-not-shortened.md), and was known when that was made. No wrong answer comes of it.

**How it shows.** A tenant has used several values of `expire_s`. While a node or a drive is away, it stores over 65,536 blocks with less than its longest, or fewer if other tenants do the same.
That node then drops the tenant's blocks that would outlast the earliest of those times, also retained ones. Second copies on other nodes stay.

**Cause.** The log has no room for more names, and the node cannot know which of its blocks were meant.

Argument: In one run the calls that have no debt named a block of the absent node, and in the other they named other blocks. With bounded state the store holds the same in both. The block must miss in the first, and
refusing those calls would let one absent node stop the tenant (K806). So it misses. This does not excuse that it misses before the earliest of those times.

**Left to try.** The node could keep such blocks until that time. It would have to keep them from being copied or handed over meanwhile, or give each an entry in the log.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.
