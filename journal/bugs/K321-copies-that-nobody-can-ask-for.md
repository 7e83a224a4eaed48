# K321: handovers bred useless copies, which evicted stored blocks

**Found by** an independent test of the fix of [K187](K187-ranges-move-empty.md).

**How it showed.** A node that was 55% full was replaced three times, and lost 13% of its blocks.

**Cause.** A salt hid a block's range, so a giver tried each of its salts, and also offered blocks under ids that nobody
can ask for. Those, and blocks that it had handed over before, were copied on at each change.

**Fix.** A node that starts empty gets salts that leave the range visible, and drops what it has handed over.

**Test.** `tests/membership/test_handover.py`.

**Cost.** Earlier releases cannot name those blocks, so such a node starts empty after a return to one.

**What is left.** A node whose blocks date from release 0.5 or earlier must keep its salts, and so still offers such
copies, until it is replaced or starts empty. That test is marked as expected to fail.

**A later attempt.** A block's checksum holds the start of its id, so a giver can work out which copy a caller could
ask for. Built that way, real tests passed with one slice, three and long ones. It did not cover slices of unequal
sizes, a first form hung on long blocks, and it had no wider test, so it was left out.

**How it ended.** A block's name is its id, so a giver offers exactly the blocks that have moved: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_a_join_and_a_drain_leave_one_copy_of_each_block` in `tests/membership/test_handover.py`.
