# K577: Second copies are sent in vain to a node whose quota is full

State: Fixed

**Found by** the simulation. If a tenant's retained blocks filled its quota on a node, other nodes sent it the second copies that it lacked twice a second.

**Cause.** The taker compared a block with the whole quota, took it, and evicted it at once. The giver tried again at a fixed rate.

**Fix.** The taker goes by the room that retention leaves, and so refuses before any bytes move. The giver rests ever longer, up to 16 s, unless other blocks come.

**Test.** [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py).

**Cost.** Once there is room again, such a copy can take 16 s to be made.
