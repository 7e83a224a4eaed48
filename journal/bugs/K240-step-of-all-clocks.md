# K240: plain keys missed after every caller's date had stepped forward by 5 s

**Found by.** An independent test of the fix of [K5](K5-clock-lost-time.md), whose cost it is.

**How it showed.** On one machine the date was set 6 s forward, and all earlier plain keys missed.

**Cause.** By dates alone, that is what a node sees of a snapshot which is 6 s old.

**Fix.** A step moves no machine's clock since its boot, and a snapshot moves the node's against all others. An executor tells that clock when it first
meets a server, and when its date is set. If it runs as before, the new date raises no suspicion.

**Test.** `tests/faults/test_snapshots.py`. All three cases of a step fail if no machine vouches.

**Cost.** With etcd, one more message from each executor to each server. In a fixed list they go with a link's first question. As a message of their own, they took a flapping node's load to 1.12 times its share.

**What is left.** A node that was frozen with its clock for 5 s, or whose only callers are new machines with dates so far ahead. Both equal a
snapshot, which must miss (`tests/known_bugs/test_store_node.py`).

A link that stayed open does not tell a freeze from a snapshot: it may have been idle, while another replica wrote and ended. Nor does a caller that
found the node silent, since its own link may have been cut. And the node's own date is no witness against a new machine, as a snapshot puts that back too.

While such a suspicion lasts, an `if_absent` offload drops the earlier write of its key, even if it then fails.

**How it ended.** Blocks never change, so no node suspects a snapshot, and no date is compared. In a store in etcd,
`test_a_machine_that_was_frozen_with_its_clock_keeps_its_blocks` in `tests/membership/test_changes.py` has the freeze.
