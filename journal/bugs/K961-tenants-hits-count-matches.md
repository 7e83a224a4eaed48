# K961: a tenant's hits count matches, and leave out reloads from a drive

State: Fixed

An independent study read `kvpact status --tenants` after each call. A match of 16 blocks counted 16 hits, and a reload of 16 from a drive counted none.

**Cause.** The count was kept by the eviction policy, for which a match is the use of a block, and the reload that follows is not another. Reading from a drive counted as such a match, but passed by the tenant's account.

**Fix.** A tenant's hits are counted where the node counts its own: as it sends a reload's blocks, once for all ranks.

**Test.** `tests/tenants/test_hits.py`.
