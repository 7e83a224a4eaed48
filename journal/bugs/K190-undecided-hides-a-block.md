# K190: An `undecided` rewrite hides the stored write for good

**Found by** an independent test of the core.

**How it showed.** Five of eight executors were killed between a rewrite's last slice and its verdict. All ranks lived, and reported
`undecided`. The key's earlier write never came back.

**Cause.** A rank forgot such an offload, since it had no verdict to give, and the node kept both writes hidden.

**Fix** (`executor/transfer/undecided.py`). The verdict is lost, but what matters to the node is whether anybody heard `stored`. Each rank
keeps `undecided` in its table, which binds its successors, and tells its peers. A rank that has heard this from all aborts the write.

**Test.** `test_a_rewrite_that_all_ranks_report_undecided_leaves_the_stored_write`, in `tests/simulated/test_verdict_delivery.py`.

**Cost.** One message between ranks, in protocol 6.

**What stays.** A rank that has died itself took its table along, and may have reported `stored`. That is the doubt of
[K181](K181-verdict-dies-with-its-replica.md). Ranks that all close while they are cut off from each other leave it too.

**How it ended.** Since 0.9 a successor has its predecessor's log, so dead executors leave nothing `undecided`. The nodes count the ranks that
have no verdict anyway, so the comparison between ranks was deleted.
