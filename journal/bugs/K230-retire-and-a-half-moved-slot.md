# K230: `retire` failed on a Valkey server that was importing a slot

**Found by** an independent test of Valkey as the store.

**How it showed.** It exited with 1, and left 2,011 keys.

**Cause.** The sweep found a key that its script may not touch.

**Fix.** It passes over such keys. They are never served, as each read checks the generation.

**Test.** `tests/valkey/test_retirements.py`.

**Cost.** They keep their memory until they are evicted.
