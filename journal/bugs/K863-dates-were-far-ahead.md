# K863: Expiring offloads fail after all dates were far ahead

State: Fixed

**How it ended.** [A write's expiry never changes](../fixed-expiries.md). No horizon is made any more, and one that 0.11 has left spares new writes, so they need no entry. The test is in `tests/retention/test_fixed_expiries.py`.

The rest of this page is about release 0.11.

Found by a review of the manual, where it was the caveat X5. No wrong answer comes of it.

**How it shows.** The dates of all nodes and of a replica are far ahead, and are then set back. Until the wrong date has come, each new offload that expires before it takes an entry in the log,
and fails as `store_full` once its tenant has no room.

**Cause.** A [horizon](../horizons.md) of that date revokes every write that expires before it, and nothing takes an entry back.

**Rejected.** Moving a node's clock up to the horizon. It would end every retention on that node, and leave the nodes' clocks apart for good (K545).

**Left to try.** No fix was built. A horizon could spare writes that were made under it, which a drive's entries have no field for.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.
