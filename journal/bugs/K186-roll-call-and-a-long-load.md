# K186: a joint restart did not wait for a node that was still loading

**Found by** an independent test of the operator's tools.

**How it showed.** One node was started within the minute, but loaded past it. All nodes lost their plain keys.

**Cause.** The roll call counted the 60 s from its own start, though a loading node keeps rewriting its record.

**Fix.** It counts from the record's last change, as an eviction does.

**Test.** `tests/membership/test_restores.py`.

**Cost.** If etcd has restarted too, the others serve no plain keys while that node loads.
