# K65: the checkers passed records with lost blocks

**Found by.** A review of the checkers, with doctored records.

**How it showed.** `kvpact check` excused every loss after any fault of etcd of 10 s, and a short match after
any second copy of an earlier block. The audit excused one replica's losses by another's death, writes made up
to 10 s after a node was back, `absent` in a stall or on a call with a deadline, and plain keys after 2 s
away.

**Cause.** Each excuse was wider than the promise that it stood for.

**Fix.** Those excuses are gone, or hold only where a promise states them. So is the excuse for a node that
restarts on one machine while etcd is away.

**Still open.** In a set-up that evicts, the audit holds all nodes' bytes against one node's tenth, and counts
a prefix's from the start of the run. It sets rare slow submits aside, and excuses a placed key's replaced
write after any move. `kvpact check` judges no failed read in a run with `--deadline`, and takes busy cores
for an excuse whoever made them busy.

**Test.** `tests/harness/test_excuses.py` and `tests/audit/test_rules.py` have a doctored record for each
excuse that went, and the latter one that is expected to fail.

**Cost.** None.
