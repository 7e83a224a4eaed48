# K1381: Nodes that have followed a strange etcd never return to their own

State: Open

**Found by** an independent test of the fix of K1205. While all of the store's members were down, an empty etcd had one of three addresses. The nodes moved there and stayed. After one restarted, the two halves kept overwriting each other's map. No answer was wrong, and 0.12 does the same.

**Cause.** An etcd with no map counts as one that may hold the store, and only a new connection is checked.

**Tried.** Nothing. An empty etcd could count only if it has most of the addresses.

**Test.** None yet.
