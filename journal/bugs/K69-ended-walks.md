# K69: Ended matches stay queued for a slow node

**Found by** an independent test of the core.

**How it showed.** With one node's link at 50 kB/s and matches with deadlines, an executor grew by 20 MiB a second.

**Cause.** A walk's questions belong to no operation's task, so nothing withdrew them when the match ended. Each kept
its whole walk alive. Lookups had the opposite fault: a withdrawn one left the node's count at once, so the
link's own queue grew instead.

**Fix.** A walk that ends takes back the questions that are unsent. Those that were sent keep their place in the
node's limit, but not the walk. Other withdrawn batches count too, until a ping has shown that the link has passed them.

**Test.** `tests/simulated/test_ended_work.py`, for matches and for lookups.

**Cost.** One ping for each 128 withdrawn batches.
