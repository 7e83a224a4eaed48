# K767: On Valkey, a replica of another release hit a generation after `retire`

State: Fixed

**Found by** an independent test of the operator's tools. It stored and hit for up to 1.7 s.

**Cause.** Each release's library has its own copy of the log, and learned of a ban only by polling.

**Fix.** Whoever saves entries also puts them in force in the other releases' libraries.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** Each saving lists those libraries with their code.
