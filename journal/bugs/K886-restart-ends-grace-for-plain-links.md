# K886: An empty restart of Valkey makes new machines refuse plain links too early

State: Fixed

**Found by** an independent test of the fixes. Between a roll and `kvpact upgrade`, new pods and `kvpact erase` were refused.

**Cause.** K389's fix kept the sign of release 0.10 only on machines that had seen it.

**Fix.** A process that is spared leaves a mark on each server that it reaches. With no such process or machine left, an empty server is a new store.

**Test.** [test_plain_links.py](../../tests/security/test_plain_links.py).

**Cost.** None.
