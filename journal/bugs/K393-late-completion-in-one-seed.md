# K393: In rare simulated seeds, a completion takes over 2 s

**Open.** Found by the simulation: `python -m simulation --seed 91705` at 560dc57. That seed was not traced.

**How it shows.** A rank waits 2.07 s for an `if_absent` offload, which is stored. Seeds 80730 and 85910 wait 2.05 s and 2.02 s.

Those seeds tell other stories since the simulation's workloads changed.

**A case that is traced,** though it may have another cause. One rank is 0.99 s late for an offload, and first makes one of the same key that its
peer never makes. That one holds the block until the early rank's patience runs out, after 1.6 s. Six messages of 0.1 s follow, so the early rank waits
2.25 s. Release 0.7 waits 2.19 s with `if_absent=True`. It passed this test only because a replacing offload waited for no rival. Giving up sooner on
a slow path would fail offloads behind healthy rivals.

That case is gone for ranks on one machine, where a call that one rank makes alone never reaches a node. Between machines, one fix was tried: a node
lets a rival that stands still be overtaken sooner.

| After | The case | What else fails |
|---|---|---|
| 0.25 s | Still over 2 s | Three tests, in which a rival whose rank is late must keep its place |
| 0.1 s | Passes | The same |
| 0.02 s | Passes | Those, and a line of healthy offloads is no longer all stored |

Doing so only for an executor's own offloads was not tried. The lines are what keeps two offloads from waiting for each other on two nodes, so it
could trade this wait for failures with no fault.

**Test.** That case, in `tests/simulated/test_stalls.py`, expected to fail.
