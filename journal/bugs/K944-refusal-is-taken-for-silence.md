# K944: `drain --gone` without the secret gives up on a running node

State: Fixed

Found by an independent test of the operator's tools. The node had been evicted, and turned the command away for its secret.

**Cause.** The check of [K867](K867-forgotten-node-misses-bans.md) took every refusal for silence.

**Fix.** After a final refusal the command changes nothing, unless a member of the store lets it in. Only then is the one that refused another store's.

**Test.** tests/membership/test_retirements.py. It fails without the fix.

**Cost.** If a node with another secret has the dead one's address, a member must be within reach. A running node whose secret is not the members' still counts as another store's, which is K867.
