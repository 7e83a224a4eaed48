# K860: A crash or failover of Valkey can undo an earlier expiry

State: Withdrawn

[A write's expiry never changes](../fixed-expiries-on-valkey.md), so there is no earlier expiry to undo. That is a weaker promise, and no fix. The rest of this page is about 0.11, whose code and tests for it are gone.

**Found by** an independent test of the fixes, as a lead. A server restarted from a snapshot that was older than the call, and a replica on a new machine reloaded the blocks.

**Cause.** The entry was confirmed once Valkey had it in memory.

**Fix.** The library numbers the earlier times that it gives, and confirms none for a block until the latest is known to last. So a repeat, or another rank, waits too.
A thread of the executor runs `WAIT`, and then `WAITAOF` or a new snapshot, and tells the library. A call whose round fails or takes over 2.5 s is not confirmed.

To miss after a restart instead would have cost a server its blocks at every restart, since a snapshot does not say whether anything followed it.

A file that is put back by hand, or a Valkey replica that restarts from its own old file and is made primary, is a backup, as in K6.

**What is left.** An independent test of the fix showed that a debt is still confirmed from memory. It is lost if all other servers crash before they save it, and no machine that knew it takes part.
Making debts wait in the same way was weighed, and not built: with slow snapshots or a dead Valkey replica, one absent server would then stop new blocks on the others.
Left to try: begin the keeper's snapshot at once, without waiting for it. That would only shorten the time at risk.

**Cost.** Only calls that really shorten a stored write pay: a new connection and a few round trips, or up to about 2 s with `appendfsync everysec`.
A server that has snapshots alone is forked, and if it is large, such calls fail until its next snapshot. They also fail while a Valkey replica is away. An ACL user needs `+wait +waitaof +bgsave`.

**A further attempt** let a debt wait until its keeper had saved it. It is not in the code, since it broke promise 3 in an ordinary fault.
With one of three servers dead, each offload of new blocks took 1.04 s in place of 0.01 s with `appendfsync everysec`. Where the sync did not come, two of ten took 2.5 s (one run each).
And it still confirmed a debt that was not saved by then, so the bug would have stayed open.

Two tests had failed beside that attempt. Both fail without it too, when they get a small part of a core.
