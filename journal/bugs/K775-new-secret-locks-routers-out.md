# K775: The documented change of the secret locked catalogs and gateways out

State: Fixed

**Found by** an independent test of the operator's tools. They were refused after step 3.

**Cause.** The steps did not name them.

**Fix.** Step 2 does. No code changed.

**Test.** `tests/security/test_change_of_secret.py` restarts only the clients that step 2 names. It was seen to fail with only replicas named. A catalog stands for the gateway.

**Cost.** None.
