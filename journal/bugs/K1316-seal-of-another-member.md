# K1316: etcd's seal could vouch for what another member had answered

State: Fixed

**Found by** an independent reading of [the new rule](../whole-logs-and-old-writes.md). No run has shown it.

**Cause.** A client leaves a slow member between two calls. So the log could come from a restored etcd, and the process from an old member that was left running.

**Fix.** The node asks for the process before the reading and after it, and both must be the same.

**Test.** [test_restored_with_etcd.py](../../tests/membership/test_restored_with_etcd.py), with stand-ins for the other side.
