# K770: On Valkey, `retire` did not see that a generation was being reloaded

State: Fixed

**Found by** an independent test of the operator's tools. It retired it for good without `--force`.

**Cause.** Only offloads counted as use.

**Fix.** Finding a write counts too.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** One table update for each write that is found.
