# K1350: After going back to 0.12, a data directory says for good that it is synced

State: Fixed, before it was released

**Found by** an independent test of the fix of [K1268](K1268-stale-ledger-shields-erased-bytes.md). A node stopped, ran 0.12, lost power and ran 0.13 again. All 20 retained chains missed once, though its drive had them.

**Cause.** A clean stop wrote `synced` into a note that 0.12 leaves alone. That skipped the check, and also the older rule that prefers a drive's copy.

**Fix.** A clean stop removes the note. So the directory looks as one of 0.12 does, and is treated as 0.12 would treat it.

**Test.** `test_blocks_that_a_node_cannot_check_outlast_a_reboot_after_a_clean_stop` in [test_unsynced.py](../../tests/store/test_unsynced.py).
