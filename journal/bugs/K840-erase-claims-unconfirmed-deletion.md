# K840: `kvpact erase` says that Valkey has deleted blocks when no server has confirmed

State: Fixed

**Found by** an independent test of the fixes. The command exited with 1, and still printed "Valkey has deleted the blocks".

**Cause and fix.** That remark was printed whatever the outcome. It now follows only a confirmed erasure.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py). It was seen to fail without the fix.

**Cost.** None.
