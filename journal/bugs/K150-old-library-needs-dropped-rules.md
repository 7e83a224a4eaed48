# K150: dropping two ACL rules, as the changelog said, later put Valkey servers out of use

**Found by.** An independent test of Valkey as the store.

**How it showed.** After the upgrade from 0.2 and the removal of its two rules, a server that restarted from a
snapshot refused every executor.

**Cause.** The library of 0.2 stayed on the server, and was called again after each restart.

**Fix.** The upgrade deletes earlier libraries (K111), and calls only the latest of them.

**Test.** `tests/valkey/test_upgrade.py`. The first script passes once its ACL has the three rules that the
upgrade needs.

**Cost.** See K111.
