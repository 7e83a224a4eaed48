# K111: two releases on one Valkey server had an era each

**Found by.** An independent test of Valkey as the store.

**How it showed.** During a rolling upgrade, an address led to A, B and A. The replica that saw B had A
emptied, but only for its own release, and the other release served the replaced write.

**Cause.** Each release loaded a library of its own, and the newer copied the older's labels once.

**Fix.** A server has one library. One transaction has the old one show its labels, deletes it, loads the new
one and hands it the labels. The new one also answers to the old functions' names, so old replicas go on
working, in the same era. One that comes later cannot load its own library, since the name is taken, and
passes over that error. Ranks that start together take turns by a key.

Refusing old replicas was rejected: their reports of a moved address would be lost. A pipeline in place of the
transaction was rejected too, since the old era could end between its steps.

**Test.** `tests/valkey/test_upgrade.py`. A test there also pins the library's name, so that a change of the
Lua cannot drop the last release's blocks unnoticed.

**Cost.** For the upgrade, an ACL user needs `+multi +exec +function|delete`. The swap holds the server up
once, for all its hash slots together.

**An independent test of the fix** found that the swap failed while the slot of its key was migrating; it now
goes on without the turn. It also found [K180](K180-swap-of-two-libraries.md).
