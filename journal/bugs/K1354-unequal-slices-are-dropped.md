# K1354: The check of a data directory drops all blocks whose slices differ in size

State: Open

**Found by** an independent test of the fix of [K1268](K1268-stale-ledger-shields-erased-bytes.md), which caused it. A copy of an idle node kept none of 16 such blocks, where 0.12 keeps all.

**Cause.** The ledger does not say where a block's slices begin, so the node cannot compare them with their checksums. It takes that for a failed check.

**Tried.** Nothing yet. The fix stays, since the bug that it ended left erased bytes behind. The ledger could save the slices' bounds behind a record, as it does the date; copies between nodes would have to carry them too.

**Test.** `test_they_outlast_a_copy_of_an_idle_node` in [test_unsynced.py](../../tests/store/test_unsynced.py), expected to fail.
