# K541: An expiry does not always reach another write of the block on another node

**Open in part.** The bytes that are served are right, but they are served after a time that a later offload gave the block.

**How it shows.** A prompt is stored with no expiry, or a late one. Its node goes away, and an offload with an earlier `expire_s` stores it anew on another.
The first node returns, and serves the first write until that write's own expiry.

**Cause.** An expiry belongs to a write, and an offload cannot name one that it cannot see.

**What is fixed.** The executor that made the match now [takes the time to the homes that it did not hear](../unseen-writes.md), once they answer.

**What is left.** The first write keeps its own time in these cases:

- That executor ends first, or has 32 MiB of such ids already, or the tenant has no room in the log.
- In etcd, the node is declared dead before it returns, or returns under another address.
- The write is at no home that the match failed to hear. It may be a copy that has outlasted its original, or have raced with the offload, or lie on a failing drive or in a backup.
- The store is Valkey.

Other replicas can also read it between the node's return and that executor's next probe, which takes up to 0.6 s. A write on a drive can be read until the node has found out its age.
The journal's page shows why no design closes all of these. A tenant whose offloads all have the same `expire_s` is not affected: the first write then ends first.

**Tests.** `tests/simulated/test_unheard_nodes.py` and `tests/retention/test_unseen_writes.py`. The first case is in `tests/known_bugs/test_expiries.py`, expected to fail.
