# K860: A crash or failover of Valkey can undo an earlier expiry

State: Open

**Found by** an independent test of the fixes, as a lead. A server restarted from a snapshot that was older than the call, and a replica on a new machine reloaded the blocks.

**Cause.** The entry is confirmed once Valkey has it in memory. Other servers, running replicas and their machines bring it back, so it is lost only if none of those takes part, as in K6.

**Fix.** None was built. `erase` waits for a new snapshot, which would cost each offload a fork. Left to try: wait for `WAIT` and `WAITAOF` on a thread of its own, which covers replicas and append-only files.

Argument: a lone server starts from a snapshot, and a replica on a new machine asks it. In one run a block's time was shortened after the snapshot, and in the other it was not. The first must miss, and the manual promises that the second hits.
This excuses only servers that have snapshots and no append-only file.

**Test.** [test_valkey.py](../../tests/known_bugs/test_valkey.py), expected to fail.
