# K879: After nine rising values, a tenant's longest expiry fails while a node is away

State: Fixed

Found by an independent test of expiry.

**Cause.** To bound the log, a tenant's ninth life was rounded up. Its longest `expire_s` then passed for a shorter one.

**Fix.** A tenant has 1,024 exact lives while the log has fewer than 32,768 in all. Beyond those it counts as having several, as in [K810](K810-unrelated-node-fails-offloads.md).

**Test.** `tests/retention/test_lives.py`.

**Cost.** A tenant whose `expire_s` rises with every call takes about a thousand entries for good.
