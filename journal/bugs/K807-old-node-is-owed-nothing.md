# K807: A new replica owes a node of 0.10 no expiry

State: Fixed

Found by an independent test of the fix of K627. In a rolling upgrade, a chat kept its first time.

**Cause.** That fix deleted the executor's own debts, and 0.10 pays none from the log.

**Fix.** The executor keeps them again.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** Two mechanisms for one job.
