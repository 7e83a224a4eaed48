# K8: ranks with different weights share a private name

**Open.** Found by the project's own simulation, and shown on real ranks by an independent test. Rank 0 has switched
twice and rank 1 once. A name forms, and a block with slices of both weights is stored and hit.

**Cause.** A name needs only a fresh token from every rank.

**An attempt that was undone.** Each rank counted its switches, and a name needed all ranks to have gone equally far
since one was last used. That ended the case above. But one odd switch, such as the repeat of one that had timed out,
or a restarted rank's, left the counts apart for good. An independent test showed what follows: work was refused while
the weights were equal, and at every later update the first rank's switch evened the counts out, so that a name formed
just while they differed. That is worse than the bug.

**Why counting cannot do.** Take two runs in which rank 0 switches twice and rank 1 once. In one, rank 0 repeated a
switch, and the weights are equal. In the other it is an update ahead. Rank 1's next switch makes them differ in the
first run, and equal in the second. Every call and message is the same, so a rule that is safe in both must refuse
work in both, and for good. Only the caller knows which weights a switch stands for, and can say so by naming them.

**Test.** `tests/client/test_private_switches.py` has the bug, expected to fail, and the case that undid the attempt.
