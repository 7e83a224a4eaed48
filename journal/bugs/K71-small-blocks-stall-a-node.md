# K71: small blocks, one a call, brought a node to a standstill

**Found by.** An independent test of the store node.

**How it showed.** At 10% fill the node fell from 9,300 blocks a second to 16, and stayed so.

**Cause.** The lists were over their limit and all segments were too new to go. Each turn and each publication looked
at all 210,000 to find that out.

**Fix.** The search for room in the lists looks only at the first segment of each queue.

**Test.** `tests/store/test_room.py`.

**Cost.** A segment that could go may wait behind a newer one in its queue.
