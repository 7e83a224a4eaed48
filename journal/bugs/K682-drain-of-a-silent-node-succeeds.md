# K682: `drain` succeeds for a node that has only fallen silent
State: Fixed

Found by an independent test of the operator's tools. The operator disposed of the node, and 175 of 600 retained chains missed.

**Cause.** An eviction ended the wait as a departure did, and `status` left out absent nodes that were drained.

**Fix.** The command succeeds only once the map has dropped the node, which takes the node's word that it has no blocks. `status` shows every absent node.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** Draining a stopped node exits with 1, unless `--gone` is given.
