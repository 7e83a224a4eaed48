# K118: After an eviction or a join, matches lose chains whose ranges never moved

**Found by** an independent test of the core.

**How it showed.** Chains that had gone to their second home were `absent` after the map changed, although a reload with
their old keys hit.

**Cause.** The second home is the first candidate on another node than the first home, in the current map. A new
map could name another candidate, and no walk asked the old one again.

**Fix.** A walk also asks each candidate that can have been the second home under an earlier map. The map says since
when each range has had its owner, which rules most out. No stored chain changes its place, and a store whose map
has never changed asks two homes, as before.

Without a limit, a store that had grown from two nodes asked about seven homes a run. So writers now try only two
candidates in a store of ten nodes or more, and up to five in a smaller one.

**Test.** `tests/client/test_whole_prefix.py`, over stores that gain, drain and evict nodes.

**Cost.** In etcd, a match may ask up to three homes of each run in place of two, and up to six for ranges that date from
when the store was small. Up to 1% of runs have no second home, or 3% with two nodes.
