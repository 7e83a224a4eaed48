# K729: With unequal racks, one tenant's second copies pin 80% of a node

State: Open

**Found by** an independent check of clients' records. Another tenant got 0 of 9 blocks retained there.

**Cause.** Every copy from another node got a drain's room for retention.

**Fix.** A retention that is asked for needs the tenant's own room on both nodes: see K876. The script then shows 38%, and 9 of 9.
An independent test still pinned a whole node with many offloads at once, which all saw the same room. So a copy's room is checked again once its bytes have come.

**What remains.** A retention that has been confirmed still gets a drain's room wherever its block is copied: in a repair, or when a retained block is later given `copies=2`. Refusing it there would break that promise.

**Test.** tests/simulated/test_retained_pairs.py, where `paired_later` is expected to fail.

**Cost.** With unequal racks, the smaller one limits how many pairs are retained.

**Failing the offload was built, and not kept.** In the simulation, 60 retained blocks were given `copies=2` on racks of three nodes and one. Then the large rack was lost, and the lone node was loaded.

| Form | Offloads that succeed | Of the lone node is pinned | Of those, still hit |
|---|---|---|---|
| As it ships | 60 | 80% | 51 |
| The second refuses a copy that the tenant has no room to retain | 24 | 80%, since the repair brings them anyway | 24 |
| The first also marks a block as a pair only once the second has it | 24 | 38% | 24 |

The last form fails 36 offloads on a healthy store, where promise 7 lets only a quota fail one. It also sends the copy without its mark as a pair, which a node in etcd does not take for another's range.
The nine blocks that miss today were reported as retained only while they had one copy.
