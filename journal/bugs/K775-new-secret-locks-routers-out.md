# K775: The documented change of the secret locked catalogs and gateways out

State: Fixed

**Found by** an independent test of the operator's tools. They were refused after step 3.

**Cause.** The steps did not name them.

**Fix.** Step 2 does. No code changed, so there is no new test.

**Cost.** None.
