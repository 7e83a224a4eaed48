# K741: Two examples of the manual raised on a hit

State: Fixed

**Found by** an independent test of set-ups in the field. The second request with one prompt raised ValueError.

**Cause.** They offloaded no keys, or gave too many slots.

**Fix.** Both are mended, and are run on a miss, a partial hit and a full hit.

**Test.** [test_docs.py](../../tests/test_docs.py), seen to fail without the fix.

**Cost.** None.
