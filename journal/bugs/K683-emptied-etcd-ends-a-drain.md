# K683: `drain` succeeds if etcd is emptied meanwhile
State: Fixed

Found by an independent test of membership, etcd and racks. The node still had 1,363 blocks.

**Cause.** Any snapshot that lacked the node counted as its departure.

**Fix.** The command ignores maps that are missing or older than one that it has seen, and the last must list the node as drained.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
