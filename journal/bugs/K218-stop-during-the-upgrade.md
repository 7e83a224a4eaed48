# K218: a stop during the upgrade emptied the directory

**Found by.** An independent test of the operator's tools, and at the same time by work on [K209](K209-empty-after-an-upgrade.md).

**Cause.** The upgrade replaced the header and then the witness. A kill or SIGTERM between the two left neither proof.

**Fix.** The new witness is made first, as a draft, and whichever start finds the new header puts it in place.

**Test.** `tests/store/test_earlier_formats.py` ends the node before each change of a file in turn.

**Cost.** The upgrade needs one free page in `/dev/shm`.
