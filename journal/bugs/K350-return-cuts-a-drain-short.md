# K350: a node that was back from an eviction cut another node's drain short

**Found by** an independent test of a store in etcd under load.

**How it showed.** A node was drained, and an evicted one was started meanwhile. The leaver exited 5 s later, and 106 of
its about 270 blocks were gone.

**Cause.** A step that gives such a node its share waits for no copies, since promise 6 leaves no time. But the same step
also dropped every leaver that had no range left, and moved the newest ranges first, which are those being copied.

**Fix.** Such a step keeps every giver, and moves a range that is being copied only if its owner has no other.

**Test.** `test_a_node_that_is_back_from_an_eviction_cuts_no_drain_short` in `tests/membership/test_handover.py`.

**Cost.** None.

**What is left.** A newcomer has no other ranges, so those that it passes on lose their uncopied blocks. That test is
marked as expected to fail.

An independent test of the fix lost about 200 of 600 blocks when a node returned during a join and a drain together,
and the drain exited 0. Release 0.6 lost 331. An urgent step does not wait for the copies.

**How it ended.** A holder stays listed until it is clean, however often its ranges move on: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_the_promises_hold[crossing]` in `tests/membership/test_simulated.py`.
