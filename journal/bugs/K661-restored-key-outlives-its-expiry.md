# K661: A key that `RESTORE` brought back was served after its expiry

State: Fixed

**Found by** an independent test of Valkey. 8 of 8 expired blocks hit.

**Cause.** The time was only the key's relative life.

**Fix.** The write's `expires` field holds the date, and every read checks it. Writes of 0.10 have no date until an offload with an expiry finds them, so restoring those still gives them a new life.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** A field that was empty has 13 digits. 0.10 reads such writes.
