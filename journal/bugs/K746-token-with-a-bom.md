# K746: A token file with a BOM locked the routers out

State: Fixed

**Found by** an independent test of set-ups in the field. The right token got 401.

**Cause.** Only white space was stripped.

**Fix.** A BOM is stripped too.

**Test.** [test_gateway.py](../../tests/routers/test_gateway.py), seen to fail without the fix.

**Cost.** None.
