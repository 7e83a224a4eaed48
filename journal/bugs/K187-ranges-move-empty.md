# K187: A planned join or drain loses the blocks of the ranges that move

**Found by** a review of the places where the manual promises less than the contract, which names only an eviction
and a lost machine as causes of a miss.

**How it shows.** When a third node joins two, a third of the stored blocks miss, with no fault.

**Cause.** Blocks never move between nodes. A range that changes owner gets a new salt and starts empty, which is
what keeps its earlier owner's writes from ever being served again.

**Not attempted.** Nodes have no links to each other for blocks. A fix needs those, and a handover in which the new
owner orders the copied writes before the ones that it has taken meanwhile.

**Test.** `test_a_planned_join_loses_no_block` in `tests/membership/test_changes.py`, expected to fail.
