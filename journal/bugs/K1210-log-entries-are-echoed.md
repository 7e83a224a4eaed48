# K1210: Every executor passes each new entry of the log on to every node

State: Fixed

**Found by** [a traced run on 48 nodes](../where-the-time-goes.md). With empty cache folders and no fault, 27-32% of the wanted blocks were hit on time, against 99% with warm ones.
118 entries, one for each tenant's first offload with two copies, made 1,276,001 requests. We had taken that for an effect of new VMs, and thrown first runs away.

**Cause.** A node announces a new entry to all executors, and each sent it at once to all other nodes. Until its drives had synced, a node took each duplicate for new, and wrote its files again.

**Fix.** See [the design](../heard-entries.md). An executor leaves a node 1 to 3 s to announce the entry itself, but a ban goes ahead of any work for that node. A node does nothing for an entry that it is already saving.
`kvpact bench` now gives its processes an empty cache folder.

**Test.** [test_log_traffic.py](../../tests/simulated/test_log_traffic.py). All 11 cases fail without the fix. Two tests in [test_log_exchange.py](../../tests/transfer/test_log_exchange.py) hold bans ahead of work.
On real processes, with 24 executors and 16 nodes, a new tenant cost 751 requests before and 62 after; a known one costs 33 to 41. The fleet has not run with the fix.

**Cost.** An entry whose maker has died, or could not reach a node, reaches an idle node up to 3 s later.
