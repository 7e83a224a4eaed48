# K139: a large node was evicted while it made its files

Found by an independent test of the operator's tools.

**How it showed.** A start of 8 GiB took 28 s, in which the node said nothing to etcd.

**Cause.** One `madvise` call for the whole arena held the interpreter's lock.

**Fix.** One call for each huge page.

**Test.** `tests/membership/test_operator_steps.py`.

**Cost.** 512 calls a GiB.
