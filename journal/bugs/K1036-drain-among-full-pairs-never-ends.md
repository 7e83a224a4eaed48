# K1036: A drain among full nodes with two copies may never end

State: Fixed

**Found by** seed 1013 of the story `mixed_planned`. Two drains had not moved one block in 100 s, and the nodes kept offering them.

**Cause.** Full nodes put each other off until a count shows that they wait in a circle (`node/copy/moves.py`). A node began that count anew whenever a taker did not put it off.
A stray of a pair has two takers, and the first usually has it already. So the count never got beyond 3, and it needs 10.

**Fix.** Finding that one of two takers has the blocks says nothing of room. Deleting them, once both have them, does.

**Test.** `tests/membership/test_moves_evict_nothing.py`, which was seen to fail without the fix.
