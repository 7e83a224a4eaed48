# K99: a healthy rank refused matches far below its limit

**Found by** an independent test of the client. Of 12 matches of 4,096 hashes, 7 were refused as `queue_full`, and so
was a lookup. So were 76 of 1,100 short matches.

**Cause.** The request ring had no room for the matches' sixteenfold share. Matches also had a limit on calls, a quarter
of `max_queued_blocks`, that no document gave.

**Fix, in part.** The ring holds the default limit's 65,536 hashes. Matches may be as many calls as the other kinds may.

**What is left.** With a larger limit, a burst of more hashes than that can still fill the ring before the executor has
read them, and matches of under 16 blocks reach the limit on calls first. Room for both would take about 9 KB of
shared memory for each block of the limit.

Two cheaper ways were weighed, and not built. If results waited in the executor until the ring had room, its death would
lose verdicts that the peers have reported. If a large ring gave its pages back, submits would meet page faults, and if it
did not, a rank's memory would grow by some 40 MB under load. Each trades a refusal for promise 3 or 4.

**Test.** `tests/client/test_limits.py`.

**Cost.** At the default limit, about 6 MB more shared memory for each rank.
