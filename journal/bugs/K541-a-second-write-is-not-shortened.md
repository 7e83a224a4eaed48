# K541: An expiry does not always reach another write of the block on a node that is away

State: Open

The bytes that are served are right, but they are served after a time that a later offload gave the block.

**How it shows.** A prompt is stored with no expiry, or a late one. Its node goes away, and an offload with an earlier `expire_s` stores it anew on another.
The first node returns, and serves the first write until that write's own expiry.

**Cause.** An expiry belonged to a write, and an offload cannot name one that it cannot see.

**What is fixed.** The store's log [keeps the time by the block's name](../unseen-writes.md). It outlasts the executor, and the node's being declared dead.

**What is left.** In these cases the time reaches the node only if the executor still runs, has under 32 MiB of such ids, and the node is not declared dead:

- The tenant has its share of the log's debts, which is at most 65,536 blocks.
- Only the absent node knows that the tenant has longer lives, and the census has made its 8,192 debts.
- The node runs release 0.10.

It does not reach a backup, a dead node whose address another has taken, an [unopened drive](K811-expiry-misses-unopened-drive.md), or Valkey.
A reader that can reach only the absent node is served until the partition ends. The journal's page shows why no bounded store closes the first case.

**Tests.** `tests/simulated/test_unheard_nodes.py` and `tests/retention/test_unseen_writes.py`. The first case is in `tests/known_bugs/test_expiries.py`, expected to fail.

**Cost.** While a node is away, each block that may be shortened adds an entry to the log, and no earlier time leaves it.
