# K1299: A drained node that rejoins with smaller drives takes its old share

State: Fixed

**Found by** an independent test. It got 33% of the store with 11% of the drives, and 54 of 520 chains were lost.

**Cause.** `drain --undo` lists the node as absent with its old weight, and a node never went below the weight that the map had for its name or address.

**Fix.** [One rule for weights](../weights.md#the-second-form-in-013): only a node that owns ranges, or is owed some, keeps its weight.

**Test.** `test_a_drained_node_that_returns_with_smaller_drives_is_a_newcomer` in [test_weights.py](../../tests/membership/test_weights.py).
