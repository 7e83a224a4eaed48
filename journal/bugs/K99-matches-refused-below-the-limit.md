# K99: a healthy rank refused matches far below its limit

**Found by** an independent test of the client. Of 12 matches of 4,096 hashes, 7 were refused as `queue_full`, and so
was a lookup. So were 76 of 1,100 short matches.

**Cause.** The request ring had no room for the matches' sixteenfold share. Matches also had a limit on calls, a quarter
of `max_queued_blocks`, that no document gave.

**Fix, in part.** The ring holds the default limit's 65,536 hashes. Matches may be as many calls as the other kinds may.

**What is left.** With a larger limit, a burst of more hashes than that can still fill the ring before the executor has
read them, and matches of under 16 blocks reach the limit on calls first. Room for both would take about 9 KB of
shared memory for each block of the limit.

**Test.** `tests/client/test_limits.py`.

**Cost.** At the default limit, about 6 MB more shared memory for each rank.
