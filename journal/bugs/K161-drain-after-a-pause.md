# K161: `kvpact drain` failed with a false cause after etcd had paused

Found by an independent test of the core.

**How it showed.** 6 of 9 drains said that no other node could take the share.

**Cause.** etcd drops all nodes' keys as it wakes, just before they are put back, and the command
judged by one snapshot.

**Fix.** If there are other nodes, it gives them a lease's time to appear.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** The true refusal takes 5 s if all others are dead.
