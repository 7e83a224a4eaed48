# K825: On Valkey, `retire` did not see replicas of another release

State: Fixed

**Found by** an independent test of the fixes. It retired a generation that they were using, without `--force`.

**Cause.** It asked only its own release's library.

**Fix.** It asks all.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** None.
