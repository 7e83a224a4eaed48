# K681: an erasure that every node refused takes effect later
State: Fixed

Found by an independent test of tenants. The next rank on that machine brought it to the nodes, which dropped newer blocks too.

**Cause.** The command noted the entry for this machine's ranks whatever the nodes had said.

**Fix.** It does so only if a node has confirmed. Likewise on Valkey.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
