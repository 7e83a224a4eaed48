# K360: two pauses of ranks passed for a snapshot, and stored plain keys were dropped

**Found by.** An independent test of a store in etcd.

**How it showed.** Ranks were paused for 9 s in an offload, and later others for 2.5 s. The node logged a return to a snapshot, and
the second offload, which failed, cost 1 or 2 of the 20 stored blocks that it was to replace.

**Cause.** A request that is held up has a low lead ([K5](K5-clock-lost-time.md)). The node remembered that, and a lead 2.5 s low is
6.5 s above one that is 9 s low. And until an echo had ended the suspicion, every plain write dropped the earlier write of its key.

**Fix.** A low lead is remembered only from a date that is known to be fresh, and the node asks for one. A lead that falls on a link
raises no suspicion. And a suspicion makes only an `if_absent` write drop the earlier one, which it must not count as a hit.

**Test.** `tests/store/test_caller_dates.py`, and `tests/faults/test_snapshots.py` on a real node. Five cases fail without the fix. The first script now loses none.

**Cost.** One echo after a request that came a second late, at most once a minute on a link.
