# K861: A block whose encryption key was removed is not stored again

State: Open

**Found by** a review of the manual (X42). After a rotation, a prompt that was idle during step 4 misses as `wrong_key`, while its offloads end as `hit`. Its matches keep it from being evicted.

**Cause.** The store does not know which key a write has, and a reader must not delete a block that others can read.

**Fix.** None was built. Left to try: as for tags in K747, let each request name its keys, and store a second write beside the first. A node would have to keep each write's key id in memory and on its drives, which is a change of format.

**Test.** [test_removed_key.py](../../tests/known_bugs/test_removed_key.py), expected to fail.
