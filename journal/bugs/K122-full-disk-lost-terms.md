# K122: a full file system made a short restart lose the plain keys behind a name

**Found by.** An independent test of the store node.

**How it showed.** With under 8 KiB free, a restart of 0.3 s lost all 64 blocks, and nothing was logged.

**Cause.** `kvpact.terms` was made only when first needed, and the failure to write it was hidden.

**Fix.** The file is counted and made at the start, with the others.

**Test.** `tests/faults/test_terms.py`.

**Cost.** 8 KiB in each data directory.
