# K1345: A node keeps only the last 1,024 verdicts that were left with it

State: Fixed

**Found by** reading, as the node's part of [K1186](K1186-returning-node-lacks-verdicts.md). If the replica had died too, a returning node's earlier blocks stayed in doubt, and missed by plain key.

**Cause.** The table dropped its oldest verdict, whoever still lacked it. It did not even record which absent node did.

**Fix.** A verdict keeps the addresses of absent nodes that have not confirmed it. Only verdicts that nobody lacks are dropped. With 65,536 that are owed, the node refuses more, and the executor keeps asking.

**Test.** `test_a_full_table_drops_no_verdict_that_is_owed` in [test_entrusted_verdicts.py](../../tests/simulated/test_entrusted_verdicts.py), simulated.

**Limits.** Verdicts go by address. If a new node has taken the absent one's address and confirmed them, they are kept only among the latest 1,024, as before.
