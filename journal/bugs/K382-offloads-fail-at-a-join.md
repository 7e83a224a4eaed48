# K382: Some offloads fail at each step of a join

Found by an independent test of the operator's tools.

**How it shows.** The first offload into a new store failed in part in 2 of 34 tries, while its last node was still
joining. A retry 0.1 s later stored all. With offloads back to back, one join of a third node failed 396 blocks.

**Cause.** A range is closed on its old owner before it opens on the new one, and work for it fails meanwhile and
does not wait.

**Test.** `tests/membership/test_open_bugs.py`, expected to fail.

**How it ended.** The giver takes writes until the new owner has the map, and ranks ask it first: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_no_offload_fails_and_no_block_misses_while_nodes_join_and_drain` in `tests/membership/test_handover.py`.
