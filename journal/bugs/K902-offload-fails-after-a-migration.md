# K902: An offload fails just after a Valkey migration that succeeded

State: Fixed

**Found by** a test that failed 6 of 160 runs. An independent review judged that it breaks promise 7. The reason was `node_unhealthy`, and nothing was lost.

**Cause.** An executor learns the new owners every 1 to 3 s, or when the old owner turns a block away. That block's offload failed. So did an earlier expiry for any block, since the servers' hash slots were not those that the executor believed.

**Fix.** Such blocks wait up to 0.5 s for the executor to know another owner, and go there. An expiry's round waits likewise, and is repeated once. No answer counts across a change of owners.

**Test.** [test_redirects.py](../../tests/valkey/test_redirects.py).

**Cost.** While a hash slot is on its way, an offload that fails there does so 0.5 s later.
