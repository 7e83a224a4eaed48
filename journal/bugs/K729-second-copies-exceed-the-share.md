# K729: With unequal racks, one tenant's second copies pin 80% of a node

State: Open

**Found by** an independent check of clients' records. Another tenant got 0 of 9 blocks retained there.

**Cause.** Every copy from another node got a drain's room for retention.

**Fix.** A retention that is asked for needs the tenant's own room on both nodes: see K876. The script then shows 38%, and 9 of 9.
An independent test still pinned a whole node with many offloads at once, which all saw the same room. So a copy's room is checked again once its bytes have come.

**What remains.** A retention that has been confirmed still gets a drain's room wherever its block is copied: in a repair, or when a retained block is later given `copies=2`. Refusing it there would break that promise. Left to try: failing such an offload as `no_second_copy`.

**Test.** tests/simulated/test_retained_pairs.py, where `paired_later` is expected to fail.

**Cost.** With unequal racks, the smaller one limits how many pairs are retained.

**Failing the offload was designed, and not built.** The second node answers a wish for room for each segment apart, and reserves nothing, so one long chain or many offloads at once would all pass.
It also counts only memory for blocks that it lacks, so it would refuse what its drives have room for. And promise 7 lets only a quota fail an offload.
Left to try: a parcel that says that its retention is new to the taker, which is then judged when its bytes have come.
