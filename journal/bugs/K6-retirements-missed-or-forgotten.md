# K6: a retirement missed a node, or a listed node forgot it

Found by a review of the manual's stated limits.

**How it showed.** A node that was drained while cut off from etcd went on serving, though `retire`
exited with 0. A listed node with no data directory took the generation again after a restart.

**Cause.** `retire` did not ask drained nodes. Only a data directory kept the list.

**Fix.** `retire` tells drained nodes too. Every node keeps its list in `/dev/shm`.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** `retire` waits up to 5 s for a drained machine that is silent. A node with no directory
may leave one small file.

**What is left.** A drained node that neither etcd nor the command can reach. To the command it
equals a machine that is gone, for which it must succeed. To the node and its rank it equals an
outage of etcd, through which they must serve placed keys. No rule satisfies both. Likewise a listed
node whose machine has rebooted with no disk equals a new one.
