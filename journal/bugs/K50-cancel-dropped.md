# K50: `cancel()` was dropped while the request ring was full

**Found by** an independent test of the client. The cancelled offload was stored and served.

**Cause.** Nothing looked at whether the record had fitted.

**Fix.** Other records leave room in the ring for one `Cancel` for each open call, and for `Stop`. A backlog would not
do, since the scheduler may never call again to empty it.

**Test.** `tests/client/test_full_ring.py`.

**Cost.** 24 bytes of the ring for each open call.
