# K195: a drain stalled while another node was restarting

**Found by** an independent test of the operator's tools.

**How it showed.** The leaver kept a part of its share, and `kvpact drain` exited with 2 after 60 s.

**Cause.** That part was reserved for the absent node.

**Fix.** During a drain, the nodes that are there take all of it.

**Test.** `tests/membership/test_simulated.py`.

**Cost.** That part moves again, and so starts empty again, when the node is back.

That fix evicted blocks, and [K1293](K1293-drain-during-a-restart-evicts.md) has replaced it.
