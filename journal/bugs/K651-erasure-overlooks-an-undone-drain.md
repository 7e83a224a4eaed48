# K651: `erase` passes over a node between `drain --undo` and its start
State: Fixed

Found by an independent test of the operator's tools. The command succeeded while that node's file had the tenant's bytes.

**Cause.** `--undo` took the node out of the map altogether.

**Fix.** It makes a node with a directory absent, so commands wait for it.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** Until it starts, `kvpact status` shows it as `evicted`, and `erase` and `retire` exit with 1.
