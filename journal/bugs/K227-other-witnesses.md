# K227: an upgrade asked other witnesses than the old release had told

**Found by** an independent test of Valkey as the store.

**How it showed.** An address led to a twin and back, and a new replica reloaded 50 of 50 replaced writes.

**Cause.** Up to 0.4 a replica tells the next two members by address. 0.5 asked the next two by name.

**Fix.** Both pairs are asked.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** Up to two more dials for each new link.
