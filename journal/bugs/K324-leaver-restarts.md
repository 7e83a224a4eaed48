# K324: a draining node that restarted slowly lost the rest of its blocks

**Found by** an independent test of the fix of [K187](K187-ranges-move-empty.md).

**How it showed.** A node was restarted in 9 s while it drained, and was evicted before it had handed everything over.

**Cause.** A drained node got no time for a restart, since a drain is also how an operator ends the wait for a stopped
node. And takers gave up on any giver after 14 s, so a slow restart lost blocks during a join too.

**Fix.** The revisions of the two keys say whether the drain or the stop came last. After a stop, a leaver with a
data directory has the time of any restart. A taker that gets no answer reads all keys, and does not count the time in
which its giver is restarting. The giver's eviction ends that wait.

**Test.** `tests/membership/test_handover.py`: restarts of 9 and 59 s at three moments of a drain and a join, a real
one of 20 s, and each way in which the wait ends.

**Cost.** A leaver that is stopped for good before its drain has ended keeps what is left of its share for 60 s, as any
stopped node does, unless it is drained again. A change that would move those ranges on waits as long.
