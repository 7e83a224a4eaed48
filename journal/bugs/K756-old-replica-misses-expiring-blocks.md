# K756: A replica of 0.9 misses every large block with an expiry

State: Fixed

Found by an independent test at the brief's sizes. Its matches hit, and its reloads missed.

**Cause.** A node took each read of 0.9 that does not count as a use for a copy's. Only the first part of a divided reload counts.

**Fix.** The node decides by the job. Other parts wait up to 0.25 s for the one that counts.

**Test.** `tests/retention/test_on_nodes.py`.

**Cost.** That wait, for copies that 0.9 tries to make.
