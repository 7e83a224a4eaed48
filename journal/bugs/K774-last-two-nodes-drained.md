# K774: two drains at once of the last two nodes are both accepted
State: Fixed

Found by an independent test of the operator's tools. Both nodes stayed `draining`.

**Cause.** The check for another node came before the transaction.

**Fix.** The transaction checks again.

**Test.** tests/membership/test_proofs_of_commands.py.

**Cost.** None.
