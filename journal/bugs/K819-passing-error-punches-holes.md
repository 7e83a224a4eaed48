# K819: read errors that pass destroy blocks in a data directory
State: Fixed

Found by an independent test of the fix of K709.

**Cause.** The first error made a hole of the page, and 64 of 64 sound blocks went.

**Fix.** Only a page that stays unreadable for 10 s leaves the file. A first version went on in memory meanwhile, and a test of it lost all later blocks at the next restart. The node now waits instead.

**Test.** tests/store/test_unreadable_data_dir.py. With the wait taken out, it was seen to get zeros.

**Cost.** See K709.
