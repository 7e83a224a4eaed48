# K212: a spare spread another store's retirements through a fixed list

**Found by.** An independent test of the operator's tools.

**How it showed.** A spare took a dead node's address. Its directory had served a store that retired the same name. All nodes then dropped
their live generation, and refused it for good.

**Cause.** A node that starts empty keeps its directory's retirements, and executors pass any node's on ([K6](K6-retirements-missed-or-forgotten.md)).

**Fix.** Those from before a directory came to its address are *foreign*, and the header counts them. The node refuses them, since a pod that has
a new address may be in the same store. But it tells nobody of them, and logs how to be rid of them. One that is retired again is foreign no more;
the first fix lacked that, as an independent test found.

**Test.** `tests/store/test_reboots.py`.

**Cost.** If all nodes change their addresses, a node that joins later does not hear of the earlier retirements.

**What is left.** A node that keeps its `--listen`, as one on 0.0.0.0 does, and is put into another list. That is just how a list grows, and then its retirements must spread.

The address that callers dial would not tell the two apart either. In one run a spare S comes from another store, and O holds blocks of the name that S
has retired. In the other, S and O are pods of one store that got new addresses, O lost its files, and a straggler stored those blocks before S was up. S and
O have the same files and get the same messages, and the second run must miss. So the retirements spread. An id for a listed store would make the runs
differ, but only the operator can give one, and a store in etcd has it. `tests/known_bugs/test_store_node.py` has the first run.

## How it ended

A fixed list now has an id: its addresses. A node keeps a log for each store, and tells a rank only of that rank's store. The price is the second run
above: a list whose addresses have all changed is a new store, with none of the old blocks and an empty log. The test is `tests/store/test_logs.py`.
