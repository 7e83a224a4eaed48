# K6: a retirement missed a node, or a listed node forgot it

Found by a review of the manual's stated limits.

**How it showed.** A node that was drained while cut off from etcd went on serving, though `retire`
exited with 0. A listed node with no data directory took the generation again after a restart.

**Cause.** `retire` did not ask drained nodes. Only a data directory kept the list.

**Fix.** `retire` tells drained nodes too. Every node keeps its list in `/dev/shm`.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** `retire` waits up to 5 s for a drained machine that is silent. A node with no directory
may leave one small file.

## A drained node that is out of reach

This page used to argue that `retire` cannot tell such a node from one that is gone, and so must succeed. It cannot
tell, but it need not succeed: a drain said both "keep it out" and "it is dead", and only the first was checked.

**Fix.** A drain is marked as unheard until the node has stopped serving and has saved that. `retire` needs the word
of such a node, or `kvpact drain --gone`, by which the operator says that it is dead.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** For a dead node, `retire` exits with 1 until the drain has `--gone`.

**What is left.** A listed node whose machine has rebooted with no disk equals a new one.
