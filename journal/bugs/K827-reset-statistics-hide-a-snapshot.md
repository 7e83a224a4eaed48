# K827: After `CONFIG RESETSTAT`, an erasure can overlook Valkey's snapshot

State: Open

**Found by** an independent test of the fixes. A crash then brought all 20 erased chains back.

**Cause.** K768's fix went by the count of saves, which that command zeroes.

**Fix.** The time of the last save now counts too. That cannot show a save within 2 s of the server's start, which is the script's case. Reading the `save` setting is left to try.

**Test.** Its script runs in [test_scripts.py](../../tests/known_bugs/test_scripts.py), and is expected to fail.

**Cost.** None.
