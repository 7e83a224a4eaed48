# K65: the checkers passed records with lost blocks

**Found by.** A review of the checkers, with doctored records.

**How it showed.** `kvpact check` excused every loss after any fault of etcd of 10 s, and a short match after
any second copy of an earlier block. The audit excused one replica's losses by another's death, writes made up
to 10 s after a node was back, `absent` in a stall or on a call with a deadline, and plain keys after 2 s
away.

**Cause.** Each excuse was wider than the promise that it stood for.

**Fix.** Those excuses are gone, or hold only where a promise states them. So is the excuse for a node that
restarts on one machine while etcd is away.

A second pass removed these:

- `kvpact check` excused every block of a node that ended, even with a data directory. It also excused every
  block of a node that was paused for 10 s, and all that a replica had ever written once it lost half its ranks.
  Now only blocks that were being offloaded then are excused.
- The audit excused the recent blocks of a killed node with a data directory. It held all nodes' bytes against one
  node's tenth, and counted a prefix's from the start of the run. It excused a placed key's other write after a
  move of any node, and set rare slow submits aside although a plain loop beside them was never slow.

A third pass, by an independent review, narrowed these in `kvpact check`:

- One block's lost verdict or node excused all blocks of its call, and for a match all of its request. Now it excuses that
  block, and a match that reaches it.
- Faults that added up to 10 s excused every offload among them, even in their last second. Now the 10 s count from the
  offload, with 2 s for a link to come back.
- A cut from etcd counted as keeping a verdict from its node.

A fourth pass narrowed two more. An eviction excused every block of a call that had one on that node, and now only that block.
One rank's fault of 10 s counted as its replica's, though every rank tells the node; now it takes half of them.
A restarted rank counts among those while another's fault lasts, as an independent review showed that it must.
A join or drain still excuses too much: [K339](K339-a-move-excuses-misses-for-good.md).

Two excuses stay, because promise 7 states them: it covers no call with a deadline, and no load above 90% of
what the cores carry.

**Test.** `tests/harness/test_excuses.py` and `tests/audit/test_rules.py` have a doctored record for each
excuse that went. Those of the later passes were seen to fail without it, but for the killed node in the audit,
where the record's maker changed and not the rule.

**Cost.** None.
