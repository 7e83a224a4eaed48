# K1263: On Valkey, a replaced write of 0.7, or a restored one of 0.10, can be served

State: Open

**Found by** reading what [K1006](K1006-unread-key-is-never-sifted.md) and [K661](K661-restored-key-outlives-its-expiry.md) had left.

**Cause.** Releases 0.8 to 0.11 made no entry for the keys that their sifter could not read. And a write of 0.10 has its end only in its key's life, which `RESTORE` begins anew.

**Fix.** In part. A server of a cluster that still has the library of 0.7 or earlier is scanned once more for such keys. A write of 0.10 gets its date at its first read.

Two cases are left, in which the bad key is byte for byte a good one: its slot has already moved back under an earlier release, or it was dumped before any read. Hiding those would hide every plain key of 0.7 in a cluster, or every expiring write of 0.10, and what a release stored must open.

**Test.** [test_upgrade.py](../../tests/valkey/test_upgrade.py) and [test_expiry.py](../../tests/valkey/test_expiry.py) fail without the fix. Two in [test_valkey.py](../../tests/known_bugs/test_valkey.py) are expected to fail.
