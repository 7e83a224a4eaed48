# K215: a copy of a store's etcd could empty the store

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored beside the running etcd, as a drill. A spare that had joined the copy later
joined the store, and every block went. `kvpact retire` against the copy dropped the generation in the store.

**Cause.** The spare remembered a later era of the same store, which is how a restore shows. And `retire` tells the
nodes of its map directly, whichever etcd they follow.

**Fix.** Since the fix of [K4](K4-restore-unnoticed.md), newcomers alone get no plain keys. So a node with no history
begins none there. `retire` first asks each node that its etcd does not show as alive. One that goes on holding a lease
for longer than a lease has it from another etcd, and is left alone.

**Test.** `tests/membership/test_clones.py`.

**Cost.** `retire` takes up to 1 s longer if a node is silent, and 5 s if one has just lost etcd.

**What it does not cover.** A spare that has served plain keys in the copy, after `drain --gone`, or that has served in
the store before. The store cannot tell that from a move to a restored etcd and back, so it misses. Give such a spare an
empty directory. And nodes that have lost their own etcd take a retirement from the copy.
