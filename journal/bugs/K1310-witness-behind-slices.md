# K1310: On a slow link, expiring blocks miss since the witness's answer waits behind slices

State: Fixed

**Found by** an independent test of the fixes, which suspected it. No release has it.

**Cause.** A round ended after 1 s, whatever its witnesses were doing.

**Fix.** It waits for a witness for as long as that keeps its link. A silent one loses that within the same second.

**Test.** [test_store_date.py](../../tests/retention/test_store_date.py). It fails without the fix. The bug was never seen on real processes: a script with a slow link passes with and without the fix.
