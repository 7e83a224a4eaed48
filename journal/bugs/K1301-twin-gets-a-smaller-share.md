# K1301: Replacing a large node by its twin makes the small nodes evict

State: Fixed

**Found by** an independent test. The twin got 47% in place of 63%, and 24 to 27 of 500 chains were lost.

**Cause.** A newcomer's memory was scaled by the others' mean weight for a byte of memory, which nodes with small drives had lowered.

**Fix.** [One rule for weights](../weights.md#the-second-form-in-013): it is scaled by the highest.

**Test.** `test_a_large_nodes_twin_takes_its_whole_share` in [test_weights.py](../../tests/membership/test_weights.py).
