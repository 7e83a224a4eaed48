# K938: A longer life that is first used behind a partition escapes a confirmed expiry

State: Withdrawn

**How it ended.** The promise was withdrawn, and the bug was not fixed. [A write's expiry never changes](../fixed-expiries.md): `hit` speaks only of the write that was found, and the one behind the partition keeps its 40 s.

The rest of this page is about release 0.11.

**Found by** the attempt on [K810](K810-unrelated-node-fails-offloads.md), in the simulation. It has not been shown on real processes.

**How it shows.** A tenant has never given more than `expire_s=10`. A replica that is cut off with one node stores a block there for 40 s. Another replica offloads that block with 10 s, and gets `hit`.
The first write is still served 11 s later, and keeps its 40 s.

**Cause.** A call that gives its tenant's longest life [asks no other node](../unseen-writes.md). The entry with the new life has not crossed the partition.

**Test.** `tests/known_bugs/test_expiries.py`, expected to fail.

Argument: In one run the absent node is dead, and the tenant always gives 10 s. In the other it is cut off with a replica that gives 40 s for the first time. The executor sees the same in both,
and `hit` is right only in the first. Refusing in both would let one absent node fail every repeat of a tenant with one `expire_s`. The other replica cannot tell a partition from dead nodes either,
so refusing its call would let an absent node stop new blocks, and giving them only 10 s would end them early. The default here is still the one that hits.

**Left to try.** The new life's entry could end the writes that were made under it before every node had it. That turns this into an early end, whenever a node is away.
