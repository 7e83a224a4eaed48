# K796: a drain deletes the only sound copy of a block
State: Fixed

Found by an independent check of clients' records. One node's copies were damaged, and no reader had met that yet. Draining another lost 13 of 200 retained blocks.

**Cause.** The damaged node filled the new keeper, and the leaver deleted its copy on the word of both.

**Fix.** A node cannot check every block, since it is not told where the slices begin. So the giver compares a hash of its stored bytes with its keepers'. If both differ, and neither is surely sound ([K809](K809-damaged-leaver-spoils-a-copy.md)), the second takes the giver's copy. Both versions then outlast the move, until a reader tells them apart.
A keeper's copy that is only on a drive is not compared, nor is that of a last rack.

**Test.** tests/membership/test_copies_on_the_move.py.

**Cost.** A moved block with two copies is hashed on two nodes, and one from a drive may be read twice. `Known` has two more fields.
