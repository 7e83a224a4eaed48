# K1294: Lowering `--capacity` node by node evicts from drives that have not changed

State: Fixed

**Found by** an independent test. Shares went from thirds to 25, 25 and 50%, and 39 of 560 chains were lost.

**Cause.** A weight fell with the memory alone, which raised the others' shares whatever their drives held.

**Fix.** [One rule for weights](../weights.md#the-second-form-in-013): a weight falls only if the drives call for that too.

**Test.** `test_a_roll_to_another_memory_beside_the_same_drives_moves_nothing` in [test_weights.py](../../tests/membership/test_weights.py).
