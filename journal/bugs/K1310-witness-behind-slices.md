# K1310: On a slow link, expiring blocks miss since the witness's answer waits behind slices

State: Fixed

**Found by** the author of a test of the fixes, as a lead. No release has it.

**Cause.** A round ended after 1 s, whatever its witnesses were doing.

**Fix.** It waits for a witness for as long as that keeps its link. A silent one loses that within the same second.

**Test.** [test_store_date.py](../../tests/retention/test_store_date.py). At 12 Mbit/s, reloads of 5.8 s now hit.
