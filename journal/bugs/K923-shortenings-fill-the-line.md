# K923: On Valkey with an append-only file, many shortenings at once fail, and matches miss

State: Fixed

**Found by** an independent test of the fixes of K860 and K917, which caused it. With no fault, offloads that shortened an expiry failed as `node_unhealthy` from about 160 a second.
At 300 a second half of them failed, and a fifth of that replica's matches missed.

**Cause.** An executor has at most 256 questions open on a server. A shortening kept its place among them for the 2 s that it awaited the sync, and what queued behind was given up for standing still.
Each also polled the server by itself.

**Fix.** A batch that awaits a sync is parked: it stays open, so it still fails with its link, but does not count against that limit. One poll serves all of a server's parked batches.
Each is confirmed once all the earlier times that the library had given by its first poll are known to last.

**Test.** test_lasting_expiries.py.

**Cost.** A call may also wait for the sync of earlier times that were given up to 0.2 s after its own.
