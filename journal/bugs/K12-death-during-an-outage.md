# K12: a node that dies while etcd is away costs all nodes their plain keys

Found by a review of the manual's stated limits. **Not fixed:** no fix keeps the other promises.

**How it shows.** etcd is away for over 5 s, and one of three nodes dies. Afterwards the two that
never stopped have lost their plain keys. Placed keys are kept.

**Cause.** With no node left to vouch for etcd, the roll call needs every member's memory.

**Why no rule ends it.** Take nodes A, B and C, and two runs:

1. etcd is away for 20 s, and C dies. A and B should keep their blocks.
2. etcd is backed up, and A and B are cut off for 20 s. C evicts them, as it must, and takes new
   writes of their keys. Then C dies, and etcd is put back from a copy of its files. A and B must
   not serve their blocks.

A and B see the same in both: 20 s without an answer, the etcd that they left, and no C. So they must
do the same, and a miss is the safe choice.

**Tried: a majority.** The simulation has the rule that a majority which remembers keeps the era, as
the planted bug `a_majority_may_keep_the_era`. In the story `restore` it serves replaced writes. It
becomes safe only if run 2 cannot happen, that is, if heirs wait until a majority of the old members
has saved the eviction. Then a store that loses more than half of its nodes never stores their
share of plain keys again, though a dead node's share must go to the others. That was not built: it
trades one loss of cached blocks for an outage with no end.

**A firewall that rejects** is the same kind. To the other nodes it equals a dead process, whose share
must have a new home within 10 s. Behind a firewall that drops, a node has the full 10 s.

**Test.** `tests/membership/test_restores.py` has run 1, marked as expected to fail.
`tests/membership/test_history.py` has run 2.
