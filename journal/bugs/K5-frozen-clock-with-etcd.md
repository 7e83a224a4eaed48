# K5, with etcd: a machine that was frozen with its clock served replaced writes

**Found by** a review of the manual's stated limits.

**How it showed.** A node was frozen and evicted. When it woke, its lease had not moved, so a rank with an old map
read replaced writes from it until it reached etcd, or for 5 s.

**Cause.** Only the node's own clock measured the lease.

**Fix.** A rank dates each request that needs a lease, and the lease must last by that date too. The node notes how
far ahead the furthest clock is, and believes that only from the next lease that it asks for.

**Not built: a lease on the rank's map.** The node that confirms a map may do so a moment before it evicts another,
so heirs would have to wait one more lease, and a dead node's share would take over 10 s.

**Test.** `tests/membership/test_frozen_clocks.py`: the story `freezes`, and a real node whose clocks lose time.

**Cost.** Eight more bytes in a request for plain keys. A rank whose date is over 5 s ahead of all that the node has
met fails its plain keys there for one round.

**What is left.** A rank that was frozen too, or whose date is behind by about the length of the freeze. And a machine
that is put back from a snapshot before it is evicted: it is a block's only holder, and all that it or a new reader
can see is a true earlier state.
