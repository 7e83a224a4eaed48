# K713: Shortening an expiry froze the executor if one Valkey server took no connections

State: Fixed

**Found by** an independent test of Valkey. 40 of 178 reloads from a healthy server failed.

**Cause.** A link's thread dialled while it held the lock that the loop takes to close the link.

**Fix.** The entries are saved after that lock has been released.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** None.
