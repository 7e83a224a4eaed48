# K351: an outage of etcd just after a drain's map lost the moved blocks

**Found by** an independent test of a store in etcd under load.

**How it showed.** etcd was paused for over 14 s, 15 ms after a map. That step's blocks were lost: 23 and 15 of 800.

**Cause.** A giver offers blocks only once it has read the map in etcd. The takers had read it, counted the giver's
"not ready" as silence, and gave up.

**Fix.** A taker counts a giver's silence only while it holds a lease itself.

**Test.** `test_an_outage_of_etcd_before_the_giver_has_read_the_map_loses_no_block` in
`tests/membership/test_handover.py`.

**Cost.** None, since the map stands still meanwhile.
