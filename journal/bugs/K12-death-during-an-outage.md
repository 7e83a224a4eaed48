# K12: a node that dies while etcd is away costs all nodes their plain keys

Found by a review of the manual's stated limits. Fixed, unless every member of etcd restarts.

**How it shows.** etcd is away for over 5 s, and one of three nodes dies. Afterwards the two that
never stopped have lost their plain keys. Placed keys are kept.

**Cause.** With no node left to vouch for etcd, the roll call needs every member's memory.

**Fix.** The argument below assumed that the nodes see only etcd's keys. But a restore takes a new process, and
each member's `/metrics` names it and its start time. Nodes that hold a lease list those in etcd. If the caller of
the roll finds a listed process still running, with a leader, etcd cannot have been restored, and no member's word
is needed. That covers a pause, a partition and a lost quorum.

An independent test of the fix wrote a dump of old keys into a running etcd, and got replaced writes. So the list
names the revision of a key that is written only once. Behind a balancer, five looks could also miss the
surviving member, so the caller now goes on looking.

**Cost.** Three nodes each read one member's metrics every 5 s, about 150 kB. Two more keys. If there is no proof and
a member is back empty, plain keys return 5 s later than they did.

**What is left.** Every member of etcd restarts. Take nodes A, B and C, and two runs:

1. etcd is stopped for 20 s, and C dies. A and B should keep their blocks.
2. etcd is backed up, and A and B are cut off for 20 s. C evicts them, as it must, and takes new
   writes of their keys. Then C dies, and etcd is put back from a copy of its files. A and B must
   not serve their blocks.

A and B see the same in both: 20 s without an answer, a new process with the keys that they left, and no C. So they must
do the same, and a miss is the safe choice.

**Tried: a majority.** The simulation has the rule that a majority which remembers keeps the era, as
the planted bug `a_majority_may_keep_the_era`. In the story `restore` it serves replaced writes. It
becomes safe only if run 2 cannot happen, that is, if heirs wait until a majority of the old members
has saved the eviction. Then a store that loses more than half of its nodes never stores their
share of plain keys again, though a dead node's share must go to the others. That was not built: it
trades one loss of cached blocks for an outage with no end.

Asking the roll for all members but one, and heirs for two, only moves that outage to a store with one survivor.
With two nodes it is the same as today's rule.

**A firewall that rejects** is the same kind. To the other nodes it equals a dead process, whose share
must have a new home within 10 s. Behind a firewall that drops, a node has the full 10 s.

**Test.** `tests/membership/test_restores.py` has the story `unbroken`, two planted bugs, and run 1, marked as expected
to fail. `tests/membership/test_history.py` has a lost quorum, and run 2.

**How it ended.** No node has to prove that etcd was not restored, so an outage costs no block: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_a_node_that_dies_during_an_outage_costs_only_its_own_blocks` in `tests/membership/test_outages.py`.
