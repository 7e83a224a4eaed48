# K833: after one passing read error, a data directory keeps no later block
State: Fixed

Found by an independent test of the fix of K819. All 64 blocks that were stored afterwards were gone after a restart.

**Cause.** The node went on in private memory, as on a full disk.

**Fix.** It waits for the page, and stays with its files.

**Test.** tests/store/test_unreadable_data_dir.py.

**Cost.** See K709.
