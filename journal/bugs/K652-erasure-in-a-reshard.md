# K652: An erasure during a reshard left the blocks in Valkey

State: Fixed

**Found by** an independent test of Valkey. It exited with 0, and all 8 keys stayed.

**Cause.** The sweep passed over keys in a hash slot that was arriving.

**Fix.** It reads those with `ASKING`, fails if any key stays out of reach, and goes over all servers until two passes in a row find nothing.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** The commands' user needs `+asking`. They exit with 1 after an abandoned migration, until it is mended.
