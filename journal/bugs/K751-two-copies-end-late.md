# K751: An offload of two copies ends after its deadline

State: Fixed

Found by [the simulation](../many-seeds.md), with seed 45767. It ended 23 ms late.

**Cause.** Traced at 9309312. The copies play no part. The call had failed at its deadline before one of the executor's ranks made it. That rank's call then lay in its
ring until the next tick, behind another call that its peer had not made.

**Fix.** For `peer_timeout_s` after such a deadline, the executor leaves no call in a ring.

**Test.** `tests/simulated/test_stalls.py`.

**Cost.** Meanwhile, calls that do not arrive together are gathered one by one, which takes more CPU.
