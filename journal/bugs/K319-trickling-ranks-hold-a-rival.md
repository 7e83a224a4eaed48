# K319: Ranks that each trickled kept a healthy rival waiting

**Found by** an independent test of the fix of [K207](K207-shared-links-pass-for-trickles.md), which caused it.

**How it showed.** Each of 8 ranks had a link of 80 kB/s. A healthy replica's offload of the same block waited 13-27 s, and 1.5 s in release 0.5.

**Cause.** The node judged all slow frames together, both for keeping their writes and for keeping their rivals waiting.

**Fix** (`store/offloads.py`). Only the first is judged together. A frame that trickles by itself is no progress for its rivals, so they overtake it.
Its sender goes on, and ends with a hit.

**Test.** `tests/faults/test_trickling_links.py`. The finder's script now stores after 1.7 s.

**Cost.** Where all connections of an offload get under 100 kB/s, a rival sends the same slices again. A block that the slow offload has
completed is still its own until its verdict, as for any long transfer.
