# K778: a drain evicts a tenant that is under its quota
State: Fixed

Found by an independent test of the operator's tools. At 78% of its quota, a tenant lost up to a third of its chains.

**Cause.** That of [K665](K665-join-evicts-a-tenant.md).

**Fix.** Likewise.

**Test.** tests/membership/test_moves_evict_nothing.py.

**Cost.** As there.
