# K134: after a restart, two releases destroyed each other's blocks on Valkey

**Found by.** An independent test of Valkey as the store.

**How it showed.** A server restarted during a rolling upgrade, and the newer release wrote first. From then
on neither found the other's blocks, and each overwrote them.

**Cause.** As in K111: two libraries, with different labels for the same keys.

**Fix.** One library serves all releases; see K111.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** See K111.
