# K1201: A withheld write hides the new one that was just stored

State: Fixed

**Found by** two independent tests. 17 of 24 and 28 of 60 chains missed right after they were reported as stored.

**Cause.** The timer had gone back, so the old write ranked as the block's latest. Withholding looked only at the latest, and hid the whole block.

**Fix.** Withholding is one more reason in `Hiding`, so a search goes on to the next write. See [the design](../whole-logs-and-old-writes.md).

**Test.** [test_quarantine.py](../../tests/store/test_quarantine.py).
