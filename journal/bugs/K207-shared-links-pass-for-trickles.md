# K207: Connections that share a link passed for trickles

**Found by** an independent test of the core. It came with the fix of [K21](K21-trickling-links.md).

**How it showed.** A replica of 8 ranks behind one link of 20 Mbit/s, with 2 nodes and no fault. Offloads failed as `node_unhealthy` after 1.8 s.
Release 0.4 stored them in 7 s.

**Cause.** Each connection had to move 100 kB/s. But ranks times nodes connections share the replica's link, and unevenly.

**Fix** (`health/pace.py`). All slow frames of a replica are judged together. Its ranks tell each other what theirs have moved, and a frame
trickles only if the total is under 100 kB/s. Frames that end within 0.15 s, or move at over 3.2 MB/s, add nothing, so work on healthy nodes
does not hide one that trickles. The rank judges both directions, since a node cannot see the replica's other connections. A node no longer
closes such a link. It only stops keeping rivals waiting for it ([K319](K319-trickling-ranks-hold-a-rival.md)).

**Weighed.** A floor divided by the number of ranks needs no message, but lets one rank's link trickle for a minute.

**Test.** `tests/faults/test_trickling_links.py` and `tests/valkey/test_trickles.py` share a link among six ranks, and among six nodes.
`tests/health/test_pace.py` has the rule. The finder's run stores and hits all, and the scripts of K21 and K137 still end after 1.3 s and 1.4 s.

**Cost.** One message among the ranks, in protocol 7, sent only while frames are slow. A link that trickles is waited for as long as the same
replica's other slow frames move 100 kB/s.
