# K52: a second `close()` returned while the executor still wrote to slots

**Found by** an independent test of the client. Eight of eight slots were written after it had returned.

**Cause.** `weakref.finalize` returns at once to all callers but the first.

**Fix.** Callers take turns under a lock.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** None.
