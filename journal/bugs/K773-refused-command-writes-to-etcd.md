# K773: a command with a wrong secret fails, but takes effect through etcd
State: Fixed

Found by an independent test of the operator's tools. `erase` said "0 of 2 nodes", and had erased.

**Cause.** The entry went to etcd before any node was asked.

**Fix.** The nodes are greeted first. If one refuses the caller and none accepts it, nothing is written.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** Up to 1 s more for a command while a node is silent.
