# K1204: The first node back chooses its share blind

State: Fixed

**Found by** an independent test. After a power cut, a node with no drive took a full share and evicted the others' blocks. An enlarged node that started first kept its small share for good.

**Cause.** A node chose its weight once, from whichever nodes were running, and saved that.

**Fix.** [One rule for weights](../weights.md#the-second-form-in-013): until it has heard half of the others' weight, a node goes by its own earlier sizes and saves nothing.

**Test.** `test_the_first_nodes_back_from_a_power_cut_keep_their_small_shares` and the next two in [test_weights.py](../../tests/membership/test_weights.py).
