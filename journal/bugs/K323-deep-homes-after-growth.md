# K323: after a small store has grown, matches miss some chains

**Found by** an independent test of the fix of [K187](K187-ranges-move-empty.md).

**How it shows.** After growth from 2 nodes to 11, matches missed 4% of the chains that were stored during a pause.

**Cause.** Writers in a larger store try fewer candidates for a second home, and walks do not ask the deeper ones once
those have moved. That is 0.3% of second homes from 4 nodes to 5, and 14% from 2 to 12.

**Not fixed.** To ask them would cost every store that began small up to six walks a run, for ever. Before blocks
followed their ranges, these were lost too.

**Test.** `tests/client/test_whole_prefix.py`, marked as expected to fail.
