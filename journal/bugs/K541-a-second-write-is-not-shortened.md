# K541: An expiry does not reach another write of the block on another node

**Open.** The bytes that are served are right, but they are served after a time that a later offload gave the block.

**How it shows.** A prompt is stored with no expiry, or a late one. Its node goes away, and an offload with an earlier `expire_s` stores it anew on another.
The first node returns, and serves the first write until that write's own expiry. Two offloads that race to different homes can leave two writes too.

**Cause.** An expiry belongs to a write. An offload shortens all writes of the block on the node that it reaches, with all their copies, but cannot name one that it cannot see.

**What would close it.** Entries that name blocks and not writes. But every offload with `expire_s` would need them while any home is away, and for good, since the unseen write
may have no expiry. Failing those offloads instead would stop a tenant's caching whenever a node is down.

A tenant whose offloads all have the same `expire_s` is not affected: the first write then ends first.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.
