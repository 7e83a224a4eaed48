# K219: a full disk at the upgrade from 0.1 or 0.2 emptied the directory

**Found by.** An independent test of the operator's tools.

**How it showed.** The start ended with status 2, and the next one was empty.

**Cause.** The mark that keeps an unsealed witness from counting again was made before the header, whose write then failed.

**Fix.** It is made after it.

**Test.** `tests/store/test_earlier_formats.py`, which ends the upgrade at each step.

**Cost.** None.
