# K781: `upgrade` overlooks a drained node that runs the earlier release
State: Fixed

Found by an independent test of the operator's tools. After `drain --undo`, offloads with a tenant failed.

**Cause.** The command asked only members.

**Fix.** It also checks the record of every running node.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** Such a node must be upgraded or stopped first.
