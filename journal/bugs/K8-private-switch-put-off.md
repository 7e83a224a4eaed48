# K8: ranks with different weights shared a private name

**Found by** the project's own simulation, and shown on real ranks by an independent test. Rank 0 had switched twice
and rank 1 once. A name formed, and a block with slices of both weights was stored and hit.

**Cause.** A name needed only a fresh token from every rank.

**Fix.** Each rank counts its switches. A name that is used records every rank's count, and so does the one that
forms before any rank has switched. The next name needs all ranks to have gone equally far from there. A rank that
has opened again since is not compared, so a restart does not leave it one off for good, as it did when names were
counts ([pairing.md](../pairing.md)). Ranks that leave one given name are compared from that name.

**Test.** `tests/client/test_private_switches.py`.

**Cost.** Ranks that make different numbers of switches for one update get no name until those behind have made up
the difference; `stats().obstacle` names them. That also happens if a restarted rank switches after its peers have,
and a call falls in between. We could not excuse that: it looks just like that rank being first at the next update.
The simulation's schedulers now make up such a difference; without that, 3 of 500 private runs did not recover.

**What kvpact cannot know.** A rank that opens says nothing of its weights. If it opens with other weights than its
peers have after their switch, or a peer switches before the ranks have ever met, the run looks like a correct one.
Weights that have a name have no such case.
