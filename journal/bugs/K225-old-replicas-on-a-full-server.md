# K225: an upgrade locked older replicas out of a full Valkey server

**Found by** an independent test of Valkey as the store.

**How it showed.** With `noeviction`, a replica of 0.4 found 0 of 500 blocks after the swap.

**Cause.** It found no library of its release's name, and tried to load one. A full server answers with another error
than the one that it passes over.

**Fix.** Where a server can fill up, the swap leaves an empty library under the replaced name.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** One small library.

**What is left.** Replicas of 0.2, whose library's name 0.3 would call, and those of a release whose library an earlier
swap has removed.
