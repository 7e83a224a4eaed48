# K783: On a restarted Valkey server, an erasure could erase nothing

State: Fixed

**Found by** an independent test of the operator's tools. It exited with 0 and all chains hit, after an earlier erasure from a machine whose date was ahead.

**Cause.** The command asked for the tenant's era before the saved log had been read.

**Fix.** It has the server read the log first. The finder's script needs libfaketime, and was not rerun; the test sets the era itself.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** None.
